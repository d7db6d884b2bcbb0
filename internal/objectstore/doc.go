// Package objectstore stores immutable objects in a directory or an S3 bucket.
//
// # Requirements of an S3 server
//
//  1. A PUT with If-None-Match fails if the key has an object.
//  2. A list has every object whose PUT has succeeded, in ascending order, and starts after start-after.
//  3. Each response has the form that S3 gives it.
//
// CheckWrites tests 1 and 2, and a reader fails with ErrUnsafeServer if a list violates 2. checkedTransport enforces 3:
// any other response, such as a load balancer's page, is a transient failure. So are a reset, a stall and throttling.
// Each request is repeated after those, and so ends without a deadline of its caller.
package objectstore
