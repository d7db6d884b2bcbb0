package api

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/voskar-cloud/revstore/api/archivepb"
	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/api/versionpb"
	"github.com/voskar-cloud/revstore/internal/api/lockpb"
)

// Access is the permission that a method needs.
type Access uint8

// The classes of Access. The zero value is invalid.
const (
	PublicAccess   Access = iota + 1 // No identity.
	UserAccess                       // Any identity.
	KeyAccess                        // A permission for the keys of the request.
	RootAccess                       // The root role. See isOpenToCaller for the exceptions.
	DeferredAccess                   // The handler checks each of its watchers, renewals, transactions or calls.
)

// accessCheck says what keeps outdated users and roles from allowing a call. Every call is first checked against the
// applied ones, and confirmDenial keeps those from denying it.
type accessCheck uint8

const (
	checkAfterBarrier    accessCheck = iota // A barrier and a second check precede the handler. It is safe for any unary method.
	checkAfterRead                          // The handler only reads, and a second check precedes each response.
	checkAtApply                            // The command names its caller. For isReadRequest, this is checkAfterRead.
	checkWithoutMajority                    // The call diagnoses or recovers a member, so the applied users decide.
	checkInHandler                          // The method needs no identity, or consists of calls that pass the pipeline.
)

// lagRoute is the route of a call on a member that is not serving.
type lagRoute uint8

const (
	forwardOnLag   lagRoute = iota
	refuseOnLag             // The answer describes this member's own data, or the client selects a member by itself.
	serveOnLag              // The call diagnoses or recovers a member that cannot catch up.
	serveOnRequest          // As serveOnLag with rpcmeta.AllowWithoutQuorum, and otherwise as forwardOnLag.
)

// proxyRoute is the route of a call on a proxy.
type proxyRoute uint8

const (
	sendUpstream proxyRoute = iota
	handleLocally
	handleIfPossible // See canHandleRequest.
	refuseOnProxy
)

// migrationRoute is the route of a call while the store is a copy of etcd.
type migrationRoute uint8

const (
	ignoreMigration migrationRoute = iota
	sendToEtcd
	refuseCall // etcd cannot answer, and the copy's answer would be outdated.
)

// streamLifetime says what ends a stream before its handler returns.
type streamLifetime uint8

const (
	endsWithService streamLifetime = iota // A shutdown, or a state in which the call would be refused.
	endsAtShutdown                        // The content is fixed at the start.
	endsByItself                          // The client cannot resume, or an error would deny a proposed write.
)

// methodPolicy is what the pipeline needs to know about a method.
type methodPolicy struct {
	access      Access
	check       accessCheck
	onLag       lagRoute
	onProxy     proxyRoute
	onMigration migrationRoute
	lifetime    streamLifetime
	// isWrite subjects a unary call to the admission of writes. isWatch gives a stream a watchHandover.
	isAudited, isWrite, isWatch bool
	// mayBlock exempts a call that waits for other clients from the log of slow calls, and from package deadline.
	mayBlock bool
	// reservesInHandler exempts a unary method from chargeResponse. A handler that reads much before it has its response
	// needs it, together with serveRead.
	reservesInHandler bool
}

// compositePolicy is for a method that consists of calls to its own server, each of which passes the pipeline.
var compositePolicy = methodPolicy{
	access: DeferredAccess, check: checkInHandler, onLag: serveOnLag, onProxy: handleLocally, mayBlock: true,
}

// accessChangePolicy is for a change of users or roles. During a migration, they are a copy of those of etcd.
var accessChangePolicy = methodPolicy{access: RootAccess, check: checkAtApply, isAudited: true, onMigration: refuseCall}

// methodPolicies has a row for each full method name. It is never modified.
var methodPolicies = map[string]methodPolicy{
	pb.KV_Range_FullMethodName: {
		access: KeyAccess, check: checkAfterRead, onMigration: sendToEtcd, onProxy: handleIfPossible,
		reservesInHandler: true,
	},
	pb.KV_RangeStream_FullMethodName: {
		access: KeyAccess, check: checkAfterRead, onMigration: sendToEtcd, onProxy: handleLocally, lifetime: endsByItself,
	},
	pb.KV_Put_FullMethodName: {
		access: KeyAccess, check: checkAtApply, isWrite: true, onMigration: sendToEtcd, onProxy: handleIfPossible,
		reservesInHandler: true,
	},
	pb.KV_DeleteRange_FullMethodName: {
		access: KeyAccess, check: checkAtApply, isWrite: true, onMigration: sendToEtcd, onProxy: handleIfPossible,
		reservesInHandler: true,
	},
	pb.KV_Txn_FullMethodName: {
		access: KeyAccess, check: checkAtApply, isWrite: true, onMigration: sendToEtcd, onProxy: handleIfPossible,
		reservesInHandler: true,
	},
	pb.KV_Compact_FullMethodName: {
		access: RootAccess, check: checkAtApply, isWrite: true, onMigration: sendToEtcd,
	},

	pb.Watch_Watch_FullMethodName: {
		access: DeferredAccess, check: checkAfterRead, onMigration: sendToEtcd, onProxy: handleLocally, isWatch: true,
	},

	pb.Lease_LeaseGrant_FullMethodName:  {access: UserAccess, check: checkAtApply, onMigration: sendToEtcd},
	pb.Lease_LeaseRevoke_FullMethodName: {access: KeyAccess, check: checkAtApply, onMigration: sendToEtcd},
	pb.Lease_LeaseTimeToLive_FullMethodName: {
		access: KeyAccess, check: checkAfterRead, onMigration: sendToEtcd,
		reservesInHandler: true,
	},
	pb.Lease_LeaseLeases_FullMethodName: {
		access: KeyAccess, check: checkAfterRead, onMigration: sendToEtcd,
		reservesInHandler: true,
	},
	pb.Lease_LeaseKeepAlive_FullMethodName: {
		access: DeferredAccess, check: checkAtApply, onMigration: sendToEtcd, onProxy: handleLocally,
	},

	pb.Cluster_MemberAdd_FullMethodName:     {access: RootAccess, isAudited: true},
	pb.Cluster_MemberRemove_FullMethodName:  {access: RootAccess, isAudited: true},
	pb.Cluster_MemberUpdate_FullMethodName:  {access: RootAccess, isAudited: true},
	pb.Cluster_MemberPromote_FullMethodName: {access: RootAccess, isAudited: true},
	pb.Cluster_MemberList_FullMethodName:    {access: UserAccess, check: checkAfterRead, onLag: serveOnRequest},

	pb.Maintenance_Alarm_FullMethodName:  {access: RootAccess, check: checkAtApply, isAudited: true},
	pb.Maintenance_Status_FullMethodName: {access: UserAccess, check: checkWithoutMajority, onLag: serveOnLag},
	pb.Maintenance_Defragment_FullMethodName: {
		access: RootAccess, check: checkWithoutMajority, onLag: refuseOnLag,
	},
	pb.Maintenance_Hash_FullMethodName:   {access: RootAccess, check: checkWithoutMajority, onLag: refuseOnLag},
	pb.Maintenance_HashKV_FullMethodName: {access: RootAccess, check: checkWithoutMajority, onLag: refuseOnLag},
	pb.Maintenance_Snapshot_FullMethodName: {
		access: RootAccess, check: checkAfterRead, isAudited: true, onLag: serveOnRequest, lifetime: endsAtShutdown,
	},
	pb.Maintenance_MoveLeader_FullMethodName: {access: RootAccess},
	pb.Maintenance_Downgrade_FullMethodName:  {access: RootAccess},

	pb.Auth_Authenticate_FullMethodName:         {access: PublicAccess, check: checkInHandler, onLag: serveOnLag},
	pb.Auth_AuthStatus_FullMethodName:           {access: PublicAccess, check: checkInHandler},
	pb.Auth_UserGet_FullMethodName:              {access: RootAccess, check: checkAfterRead},
	pb.Auth_RoleGet_FullMethodName:              {access: RootAccess, check: checkAfterRead},
	pb.Auth_AuthEnable_FullMethodName:           accessChangePolicy,
	pb.Auth_AuthDisable_FullMethodName:          accessChangePolicy,
	pb.Auth_UserAdd_FullMethodName:              accessChangePolicy,
	pb.Auth_UserList_FullMethodName:             {access: RootAccess, check: checkAfterRead},
	pb.Auth_UserDelete_FullMethodName:           accessChangePolicy,
	pb.Auth_UserChangePassword_FullMethodName:   accessChangePolicy,
	pb.Auth_UserGrantRole_FullMethodName:        accessChangePolicy,
	pb.Auth_UserRevokeRole_FullMethodName:       accessChangePolicy,
	pb.Auth_RoleAdd_FullMethodName:              accessChangePolicy,
	pb.Auth_RoleList_FullMethodName:             {access: RootAccess, check: checkAfterRead},
	pb.Auth_RoleDelete_FullMethodName:           accessChangePolicy,
	pb.Auth_RoleGrantPermission_FullMethodName:  accessChangePolicy,
	pb.Auth_RoleRevokePermission_FullMethodName: accessChangePolicy,

	lockpb.Lock_Lock_FullMethodName:         compositePolicy,
	lockpb.Lock_Unlock_FullMethodName:       compositePolicy,
	lockpb.Election_Campaign_FullMethodName: compositePolicy,
	lockpb.Election_Proclaim_FullMethodName: compositePolicy,
	lockpb.Election_Leader_FullMethodName:   compositePolicy,
	lockpb.Election_Observe_FullMethodName:  compositePolicy,
	lockpb.Election_Resign_FullMethodName:   compositePolicy,

	historypb.History_ListVersions_FullMethodName: {
		access: KeyAccess, check: checkAfterRead, onMigration: refuseCall,
		reservesInHandler: true,
	},
	historypb.History_ResolveTime_FullMethodName: {
		access: UserAccess, check: checkAfterRead, onMigration: refuseCall,
	},
	historypb.History_Restore_FullMethodName: {
		access: KeyAccess, check: checkAtApply, isAudited: true, onMigration: refuseCall,
		reservesInHandler: true,
	},
	historypb.History_RestoreStream_FullMethodName: {
		access: KeyAccess, check: checkAtApply, isAudited: true, onMigration: refuseCall, lifetime: endsByItself,
	},
	historypb.History_GetRetention_FullMethodName: {
		access: UserAccess, check: checkAfterRead, onLag: refuseOnLag,
	},
	historypb.History_Purge_FullMethodName: {
		access: RootAccess, check: checkAtApply, isAudited: true, onMigration: refuseCall,
	},
	historypb.History_Attest_FullMethodName: {
		access: RootAccess, check: checkWithoutMajority, isAudited: true, onLag: serveOnLag, onProxy: refuseOnProxy,
	},
	historypb.History_WatchBatches_FullMethodName: {
		access: DeferredAccess, check: checkAfterRead, onMigration: refuseCall, onProxy: handleLocally, isWatch: true,
	},

	deltapb.Delta_Subscribe_FullMethodName: {
		access: DeferredAccess, check: checkAfterRead, onMigration: refuseCall, onProxy: handleLocally, onLag: refuseOnLag,
	},
	deltapb.Delta_ReadEvents_FullMethodName: {
		access: KeyAccess, check: checkAfterRead, onMigration: refuseCall, onProxy: handleLocally, onLag: refuseOnLag,
		reservesInHandler: true,
	},
	deltapb.Delta_ExecuteTxns_FullMethodName: {
		access: DeferredAccess, check: checkAtApply, onMigration: refuseCall, onProxy: handleLocally, onLag: refuseOnLag,
		lifetime: endsByItself,
	},

	migrationpb.Migration_GetState_FullMethodName: {access: UserAccess, check: checkAfterRead},
	migrationpb.Migration_ApplyStep_FullMethodName: {
		access: RootAccess, check: checkAtApply, isAudited: true, lifetime: endsByItself,
	},

	archivepb.Archive_GetPoint_FullMethodName: {
		access: RootAccess, check: checkAfterRead, onMigration: refuseCall, mayBlock: true,
		reservesInHandler: true,
	},
	archivepb.Archive_ReadChanges_FullMethodName: {
		access: RootAccess, check: checkAfterRead, onMigration: refuseCall, mayBlock: true,
		reservesInHandler: true,
	},

	versionpb.ClusterVersion_GetState_FullMethodName: {access: UserAccess, check: checkAfterRead},
	versionpb.ClusterVersion_Finalize_FullMethodName: {access: RootAccess, isAudited: true},

	grpc_health_v1.Health_Check_FullMethodName: {
		access: PublicAccess, check: checkInHandler, onLag: serveOnLag, onProxy: handleLocally,
	},
	grpc_health_v1.Health_List_FullMethodName: {
		access: PublicAccess, check: checkInHandler, onLag: serveOnLag, onProxy: handleLocally,
	},
	grpc_health_v1.Health_Watch_FullMethodName: {
		access: PublicAccess, check: checkInHandler, onLag: serveOnLag, onProxy: handleLocally,
	},
}

// ListMethodAccess returns the access class of each full method name.
func ListMethodAccess() map[string]Access {
	classes := map[string]Access{}
	for method, policy := range methodPolicies {
		classes[method] = policy.access
	}
	return classes
}

// requirePolicies panics unless each of methods has a row with an access class, and each stream has an
// accessCheck that the pipeline implements for streams.
func requirePolicies(methods []grpc.StreamServerInfo) {
	for _, method := range methods {
		policy := methodPolicies[method.FullMethod]
		if policy.access == 0 {
			panic("methodPolicies has no row for " + method.FullMethod)
		}
		if policy.check == checkAfterBarrier && (method.IsClientStream || method.IsServerStream) {
			panic("methodPolicies has checkAfterBarrier for the stream " + method.FullMethod)
		}
	}
}
