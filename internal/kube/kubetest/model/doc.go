// Package model is the test oracle of the rewind planner. It simulates kube-apiserver and the controllers that create
// and delete objects, and records the true actor and cause of each deletion. A [Planner] sees only the resulting writes,
// and [RunSeed] checks each of its plans against every [Property].
//
// The package shares no code with the planner. Its expectations follow from docs/rewind.md and Kubernetes' behavior.
package model
