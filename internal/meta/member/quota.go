package member

import (
	"context"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

const defaultQuotaBytes = 8 << 30

func (server *server) listQuotaAlarms() []*etcdserverpb.AlarmMember {
	return slices.DeleteFunc(server.Server.Alarms(), func(alarm *etcdserverpb.AlarmMember) bool {
		return alarm.GetAlarm() != etcdserverpb.AlarmType_NOSPACE
	})
}

// reclaimSpace defragments the database once an eighth of the quota is free pages, or if that lets writes
// resume, and clears the NOSPACE alarm below the quota. etcd does neither: its quota counts free pages,
// and the alarm refuses writes across restarts and recoveries.
func (server *server) reclaimSpace(ctx context.Context, reserve reserve) error {
	database, quotaBytes := server.Server.Backend(), server.Server.Cfg.QuotaBackendBytes
	resumeBytes := quotaBytes - quotaBytes/16
	isNearQuota := database.Size() > resumeBytes
	if isNearQuota {
		// SizeInUse counts the pages that a compaction freed until two more transactions have
		// committed after the last reader of those pages. The alarm prevents every other commit.
		server.commitDatabase()
	}
	isFragmented := database.Size()-database.SizeInUse() > quotaBytes/8
	// The margin keeps a database that cannot shrink further from being rewritten continually.
	canResume := isNearQuota && database.SizeInUse() < resumeBytes-quotaBytes/64
	if isFragmented || canResume {
		if err := server.defragmentDatabase(reserve); err != nil {
			return err
		}
	}
	if !server.isLeader() || database.Size() > resumeBytes {
		return nil
	}
	for _, alarm := range server.listQuotaAlarms() {
		request := &etcdserverpb.AlarmRequest{
			Action: etcdserverpb.AlarmRequest_DEACTIVATE, MemberID: alarm.GetMemberID(), Alarm: alarm.GetAlarm(),
		}
		if _, err := server.Server.Alarm(ctx, request); err != nil {
			return err
		}
	}
	return nil
}

func (server *server) defragmentDatabase(reserve reserve) error {
	copyBytes := server.Server.Backend().SizeInUse()
	if err := reserve.checkSpace(copyBytes + workingBytes); err != nil {
		return err
	}
	if err := reserve.releaseBytes(copyBytes); err != nil {
		return err
	}
	server.isDefragmenting.Store(true)
	defer server.isDefragmenting.Store(false)
	return errors.Join(server.Server.Defragment(), server.syncDirectories())
}
