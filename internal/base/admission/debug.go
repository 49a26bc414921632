package admission

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
)

var tun sync.Map

func Tune(name string, d float64) float64 {
	if v, ok := tun.Load(name); ok {
		return v.(float64)
	}
	return d
}

func (l *Limiter) Debug() string {
	b, _ := os.ReadFile(os.Getenv("TUNE"))
	tun.Clear()
	for _, f := range strings.Fields(string(b)) {
		k, v, _ := strings.Cut(f, "=")
		x, _ := strconv.ParseFloat(v, 64)
		tun.Store(k, x)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	policies[1] = policy{time.Duration(Tune("wt", 25) * 1e6), Tune("ww", 32)}
	policies[0] = policy{time.Duration(Tune("rt", 100) * 1e6), Tune("rw", 128)}
	gain = Tune("gain", 0.05)
	r, w := &l.lanes[0], &l.lanes[1]
	return fmt.Sprintf("R win=%.0f run=%d q=%d shed=%v W win=%.0f run=%d q=%d shed=%v", r.window, r.runningCount, r.waiters.Len(), l.IsSheddingClass(0), w.window, w.runningCount, w.waiters.Len(), l.IsSheddingClass(1))
}
