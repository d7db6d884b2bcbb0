# Limiting the Go runtime's processors

At 46,000 writes/s on the 32-core host, a member keeps about 4 cores busy. With `GOMAXPROCS=8` instead of 32, it needs a tenth less CPU, and the delivery p99 is 34 to 46 ms instead of 70 to 88 ms.
