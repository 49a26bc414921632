package coordinator

import (
	"fmt"
	"math/bits"
	"os"
	"sync/atomic"
	"time"
)

type knob struct{ aligned, factor, allowance, limit, least int64 }

var currentKnob atomic.Pointer[knob]

func init() {
	currentKnob.Store(&knob{0, 2, 3, 30, 0})
	if file := os.Getenv("SV_KNOB"); file != "" && len(os.Args) > 1 && os.Args[1] == "gateway" {
		go func() {
			for ; ; time.Sleep(100 * time.Millisecond) {
				text, _ := os.ReadFile(file)
				k := new(knob)
				if _, err := fmt.Sscanf(string(text), "%d,%d,%d,%d,%d", &k.aligned, &k.factor, &k.allowance, &k.limit, &k.least); err == nil {
					currentKnob.Store(k)
				}
			}
		}()
	}
}

func knobDelay(congestion time.Duration) time.Duration {
	k := currentKnob.Load()
	ms := func(n int64) time.Duration { return time.Duration(n) * time.Millisecond }
	d := max(min(max(congestion-ms(k.allowance), 0)*time.Duration(k.factor), ms(k.limit)), ms(k.least))
	if k.aligned > 0 {
		d = 1 << bits.Len64(uint64(d.Milliseconds())) / 2 * time.Millisecond
	}
	return d
}

func (e *execution) knobWait(slack time.Duration) time.Duration {
	if e.batchDelay == 0 || currentKnob.Load().aligned == 0 {
		return slack + e.batchDelay
	}
	return slack + e.batchDelay - (time.Duration(time.Now().UnixNano())+slack)%e.batchDelay + 999*time.Microsecond
}
