// Package processtest has the fixtures that the tests of real processes share.
package processtest
