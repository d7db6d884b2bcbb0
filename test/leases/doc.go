// Package leases checks that renewed leases survive faults of members, proxies and links, and that relayed calls keep
// their deadline. It runs the production replicas, servers, relays and clientv3 in one process, on the virtual time of
// testing/synctest.
package leases
