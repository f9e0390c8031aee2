package node

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestSaturationFollowsTheLastTwoSamples(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor := cpuMonitor{procDirectory: t.TempDir(), sampleInterval: admissionSampleInterval}
		// The ticks are cumulative: user, nice, system, idle, iowait, irq, softirq and steal.
		for _, step := range []struct {
			name, ticks string
			delay       time.Duration
			expected    bool
		}{
			{"idle since boot", "0 0 0 10000 0 0 0 0", 0, false},
			{"9% idle", "91 0 0 10009 0 0 0 0", admissionSampleInterval, true},
			{"within the sample interval", "91 0 0 10020 0 0 0 0", admissionSampleInterval - 1, true},
			{"11% idle", "180 0 0 10020 0 0 0 0", 1, false},
			{"waiting for the disk", "230 0 0 10020 50 0 0 0", admissionSampleInterval, false},
			{"busy outside user mode", "230 19 19 10029 50 19 19 19", admissionSampleInterval, true},
			{"malformed file", "none", admissionSampleInterval, false},
		} {
			if err := os.WriteFile(filepath.Join(monitor.procDirectory, "stat"), []byte("cpu "+step.ticks+"\n"), 0o644); err != nil {
				t.Fatal(err)
			}
			time.Sleep(step.delay)
			if actual := monitor.checkSaturation(); actual != step.expected {
				t.Errorf("%s: saturation is %v, expected %v", step.name, actual, step.expected)
			}
		}
	})
}

func TestNoSaturationWithoutProc(t *testing.T) {
	monitor := cpuMonitor{procDirectory: filepath.Join(t.TempDir(), "absent")}
	if monitor.checkSaturation() {
		t.Error("saturation is true, expected false")
	}
}
