package knob
import ("os";"fmt";"time")
var K [6]time.Duration
func init(){ if f:=os.Getenv("KNOB"); f!="" { go func(){ for { b,_:=os.ReadFile(f); var k [6]time.Duration; if n,_:=fmt.Sscan(string(b),&k[0],&k[1],&k[2],&k[3],&k[4],&k[5]); n==6 {K=k}; time.Sleep(400*time.Millisecond)} }() } }
