// build.sh adds this file to cmd/sharevault. On SIGUSR1, the process writes its goroutines and
// a CPU profile of 5 s to PROFILE_DIRECTORY.
package main

import (
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"runtime/pprof"
	"syscall"
	"time"
)

func init() {
	runtime.MemProfileRate = 0
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	go func() {
		for range signals {
			prefix := fmt.Sprintf("%s/%s-%d-%d", os.Getenv("PROFILE_DIRECTORY"), os.Args[1], os.Getpid(), time.Now().Unix())
			if file, err := os.Create(prefix + ".goroutines"); err == nil {
				_ = pprof.Lookup("goroutine").WriteTo(file, 0)
				file.Close()
			}
			if file, err := os.Create(prefix + ".cpu"); err == nil && pprof.StartCPUProfile(file) == nil {
				time.Sleep(5 * time.Second)
				pprof.StopCPUProfile()
				file.Close()
			}
		}
	}()
}
