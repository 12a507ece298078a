package bench

import (
	"errors"
	"os"
	"runtime/pprof"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"lumen.example/lumen.git/internal/base/clock"
)

// measureUsage waits for the end of the load, and returns this process's CPU time during it and its
// peak memory. It writes a CPU profile unless profilePath is empty.
func measureUsage(duration time.Duration, profilePath string) (cores float64, peakMebibytes int, err error) {
	if profilePath != "" {
		profile, err := os.Create(profilePath)
		if err != nil {
			return 0, 0, err
		}
		defer profile.Close()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return 0, 0, err
		}
		defer pprof.StopCPUProfile()
	}
	firstTime, firstCPUTime := clock.Now(), readCPUTime()
	time.Sleep(duration)
	cores = (readCPUTime() - firstCPUTime).Seconds() / clock.Now().Sub(firstTime).Seconds()
	// getrusage would include the parent's peak, which survives exec.
	self, selfErr := procfs.Self()
	status, statusErr := self.NewStatus()
	return cores, int(status.VmHWM >> 20), errors.Join(selfErr, statusErr)
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
