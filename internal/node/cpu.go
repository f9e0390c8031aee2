package node

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tovana/tollway/internal/control"
)

const (
	// Admission needs a prompt sample, and placement a steady one that costs an idle node little.
	admissionSampleInterval = 500 * time.Millisecond
	placementSampleInterval = 2 * time.Second
)

// cpuMonitor samples the machine's CPU times on demand.
type cpuMonitor struct {
	// procDirectory is the mount point of the proc file system.
	procDirectory  string
	sampleInterval time.Duration

	mutex                    sync.Mutex
	sampledAt                time.Time
	idle, total, utilization float64
}

func (m *cpuMonitor) checkSaturation() bool { return m.getUtilization() > control.SaturatedUtilization }

// getUtilization returns the share of the machine's cores that was busy between the last two samples. It is always
// 0 on a system without /proc.
func (m *cpuMonitor) getUtilization() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.sampledAt) < m.sampleInterval {
		return m.utilization
	}
	proc, err := procfs.NewFS(m.procDirectory)
	if err != nil {
		return 0
	}
	stat, err := proc.Stat()
	cpu := stat.CPUTotal
	idle := cpu.Idle + cpu.Iowait
	total := idle + cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
	if m.utilization = 0; err == nil && total > m.total {
		m.utilization = 1 - (idle-m.idle)/(total-m.total)
	}
	m.sampledAt, m.idle, m.total = time.Now(), idle, total
	return m.utilization
}
