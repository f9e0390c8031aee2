package node

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestWebPagesOnOtherOriginsAreRefused(t *testing.T) {
	handler := refuseOtherOrigins("127.0.0.1:7400", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for _, test := range []struct {
		method, host, origin string
		expected             int
	}{
		{http.MethodPost, "127.0.0.1:7400", "", http.StatusOK},
		{http.MethodPost, "LocalHost:7400", "http://LocalHost:7400", http.StatusOK},
		{http.MethodGet, "[::1]", "", http.StatusOK},
		{http.MethodPost, "127.0.0.1:7400", "https://other.example", http.StatusForbidden},
		{http.MethodGet, "rebound.example:7400", "", http.StatusForbidden},
	} {
		request, recorder := httptest.NewRequest(test.method, "http://"+test.host+"/", nil), httptest.NewRecorder()
		if test.origin != "" {
			request.Header.Set("Origin", test.origin)
		}
		if handler.ServeHTTP(recorder, request); recorder.Code != test.expected {
			t.Errorf("%+v: status is %d", test, recorder.Code)
		}
	}
}
