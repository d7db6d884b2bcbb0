// Package overload offers members with one processor each far more writes than they can apply.
package overload
