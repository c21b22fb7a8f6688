package member

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

const defaultQuotaBytes = 8 << 30

// reclaimSpace defragments the database once an eighth of the quota is free pages, and clears the
// NOSPACE alarm below the quota. etcd does neither: its quota counts free pages, and the alarm refuses
// writes across restarts and recoveries.
func (server *server) reclaimSpace(ctx context.Context) error {
	database, quotaBytes := server.Server.Backend(), server.Server.Cfg.QuotaBackendBytes
	if database.Size()-database.SizeInUse() > quotaBytes/8 {
		if err := errors.Join(server.Server.Defragment(), server.syncDirectories()); err != nil {
			return err
		}
	}
	if !server.isLeader() || database.Size() > quotaBytes-quotaBytes/16 {
		return nil
	}
	for _, alarm := range server.Server.Alarms() {
		if alarm.GetAlarm() != etcdserverpb.AlarmType_NOSPACE {
			continue
		}
		request := &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_DEACTIVATE, MemberID: alarm.GetMemberID(), Alarm: alarm.GetAlarm()}
		if _, err := server.Server.Alarm(ctx, request); err != nil {
			return err
		}
	}
	return nil
}
