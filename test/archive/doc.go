// Package archive tests the archive against real members and object stores.
package archive
