package node

import (
	"net"
	"net/http"
	"net/netip"
	"strings"

	"github.com/tovana/tollway/internal/api/native"
	"github.com/tovana/tollway/internal/failure"
)

// refuseOtherOrigins keeps web pages away from a node that needs no token. A page on another origin can send a form
// to a loopback address, or rebind its own DNS name to one; the first fails the origin check, the second the host check.
func refuseOtherOrigins(listenAddress string, next http.Handler) http.Handler {
	origins, isLocal := http.NewCrossOriginProtection(), isLoopback(listenAddress)
	return native.Handler(func(w http.ResponseWriter, r *http.Request) error {
		if err := origins.Check(r); err != nil {
			return failure.Errorf(failure.Forbidden, "%w", err)
		}
		if isLocal && !isLoopback(r.Host) {
			return failure.Errorf(failure.Forbidden, "Host is %q, but this node listens on loopback", r.Host)
		}
		next.ServeHTTP(w, r)
		return nil
	})
}

// isLoopback reports whether HOST or HOST:PORT names this machine without a DNS lookup.
func isLoopback(address string) bool {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		host = strings.Trim(address, "[]")
	}
	ip, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || (err == nil && ip.IsLoopback())
}
