Class: availability; no regression. Promise: H14 (refusal without overload).

Trigger: the packets of a gateway's site get 300 ms of delay, under 200 requests a second.

Expected: slower answers, and no refusal for overload. Actual: 285 of 380 writes got 503 in the first window of 6 s, and none in four later ones. Another topology: 530 of 733 writes. 6e39494b refused 542 requests, reads included, in its second and third windows. `CONTROL=1` was not run; the same load without the delay had no refusal.

Probable cause: the base round trip follows a longer route slowly (coordinator/route.go), so admission counts the difference as congestion.
