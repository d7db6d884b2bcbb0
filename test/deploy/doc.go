// Package deploy runs the manifests and units under deploy/ with the real programs.
package deploy
