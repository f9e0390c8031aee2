package node

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const (
	cpuSampleInterval = 500 * time.Millisecond
	// maxSaturatedIdleShare is the share of idle time below which a machine is saturated.
	maxSaturatedIdleShare = 0.1
)

// cpuMonitor samples the machine's CPU times on demand.
type cpuMonitor struct {
	// procDirectory is the mount point of the proc file system.
	procDirectory string

	mutex       sync.Mutex
	sampledAt   time.Time
	idle, total float64
	isSaturated bool
}

// checkSaturation reports whether the machine's cores were nearly all busy between the last two samples. It is always
// false on a system without /proc.
func (m *cpuMonitor) checkSaturation() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.sampledAt) < cpuSampleInterval {
		return m.isSaturated
	}
	proc, err := procfs.NewFS(m.procDirectory)
	if err != nil {
		return false
	}
	stat, err := proc.Stat()
	cpu := stat.CPUTotal
	idle := cpu.Idle + cpu.Iowait
	total := idle + cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
	m.isSaturated = err == nil && idle-m.idle < maxSaturatedIdleShare*(total-m.total)
	m.sampledAt, m.idle, m.total = time.Now(), idle, total
	return m.isSaturated
}
