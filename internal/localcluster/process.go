package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/spanfold/spanfold/internal/base/platform"
)

const (
	pollInterval = 50 * time.Millisecond
	stopTimeout  = time.Minute
	logTailBytes = 2000
)

// child is a node's process that this package started.
type child struct {
	*os.Process
	exited chan struct{}
}

func (child *child) hasExited() bool {
	select {
	case <-child.exited:
		return true
	default:
		return false
	}
}

func startChild(planned *Node) (*child, error) {
	log, err := os.OpenFile(planned.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(context.Background(), planned.Command[0], planned.Command[1:]...)
	command.Stdout, command.Stderr = log, log
	// In its own process group, a node does not get the terminal's interrupt, so the stop order holds.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := errors.Join(command.Start(), log.Close()); err != nil {
		return nil, fmt.Errorf("start %s: %w", planned.ID, err)
	}
	started := &child{Process: command.Process, exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // The node's log has the cause.
		close(started.exited)
	}()
	planned.PID = started.Pid
	return started, nil
}

// ReadLogTail returns the end of the node's log.
func (planned *Node) ReadLogTail() string {
	log, err := os.ReadFile(planned.LogPath)
	if err != nil {
		return err.Error()
	}
	return string(log[max(len(log)-logTailBytes, 0):])
}

// findLockHolder returns the ID of the process that has the node's data directory open, or 0.
func (planned *Node) findLockHolder() int {
	path := filepath.Join(planned.DataDirectory, platform.LockFileName)
	lock, err := fileutil.TryLockFile(path, os.O_RDWR, 0)
	if err == nil {
		_ = lock.Close() // Nothing was written.
		return 0
	}
	text, _ := os.ReadFile(path) // An absent file gives 0.
	pid, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return pid
}

// FindProcess returns the process ID of a node, even if someone else restarted it, or 0 if it is not running.
func (cluster *Cluster) FindProcess(id string) int {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	started := cluster.children[id]
	switch {
	case started == nil:
		return 0
	case started.hasExited():
		return cluster.FindNode(id).findLockHolder()
	}
	return started.Pid
}

// SignalNode sends signal to a node.
func (cluster *Cluster) SignalNode(id string, signal syscall.Signal) error {
	pid := cluster.FindProcess(id)
	if pid <= 0 {
		return fmt.Errorf("signal %s: %w", id, syscall.ESRCH)
	}
	return syscall.Kill(pid, signal)
}

// StopNode sends signal to a node if it is running, and waits for it to exit. It kills a node that does not.
func (cluster *Cluster) StopNode(id string, signal syscall.Signal) error {
	if err := errors.Join(cluster.SignalNode(id, signal), cluster.SignalNode(id, syscall.SIGCONT)); err != nil && !errors.Is(err, syscall.ESRCH) {
		return err
	}
	for deadline := time.Now().Add(stopTimeout); cluster.FindProcess(id) != 0; time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			return errors.Join(fmt.Errorf("%s did not stop within %s, and was killed", id, stopTimeout), cluster.SignalNode(id, syscall.SIGKILL))
		}
	}
	return nil
}

// RestartNode kills a node if it is running, and runs its command again.
func (cluster *Cluster) RestartNode(id string) error {
	if err := cluster.StopNode(id, syscall.SIGKILL); err != nil {
		return err
	}
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	started, err := startChild(cluster.FindNode(id))
	if err == nil {
		cluster.children[id] = started
	}
	return err
}
