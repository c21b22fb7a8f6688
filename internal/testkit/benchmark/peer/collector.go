package peer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"go.yaml.in/yaml/v3"
)

const (
	startTimeout = 5 * time.Minute
	pollInterval = 250 * time.Millisecond
	readyMessage = "Everything is ready."
)

// collectorProcess is a running Collector.
type collectorProcess struct {
	process   *os.Process
	endpoints []string
	exited    chan struct{}
}

// findFreeAddresses returns addressCount distinct loopback addresses whose ports the kernel selected.
func findFreeAddresses(ctx context.Context, addressCount int) ([]string, error) {
	var addresses []string
	for range addressCount {
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
		if err != nil {
			return nil, fmt.Errorf("find a free port: %w", err)
		}
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses, nil
}

// startCollector writes config, with a receiver on free ports, to directory, and returns when the Collector is ready.
func startCollector(ctx context.Context, options *Options, config *collectorConfig, directory string) (*collectorProcess, error) {
	addresses, err := findFreeAddresses(ctx, 2)
	if err != nil {
		return nil, err
	}
	config.Receivers = object{"otlp": object{"protocols": object{
		"grpc": object{"endpoint": addresses[0], "max_recv_msg_size_mib": 64}, "http": object{"endpoint": addresses[1]},
	}}}
	encoded, err := yaml.Marshal(config)
	if err != nil {
		return nil, err
	}
	configPath := filepath.Join(directory, "collector.yaml")
	if err := os.WriteFile(configPath, encoded, 0o600); err != nil {
		return nil, err
	}
	logFile, err := os.Create(filepath.Join(directory, "collector.log"))
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.CommandContext(ctx, options.Executable, append([]string{"--config", configPath}, options.CollectorArguments...)...)
	command.Stdout, command.Stderr = logFile, logFile
	// The Go runtime ignores GOMAXPROCS=0.
	command.Env = append(os.Environ(), "GOGC="+options.GCPercent, "GOMEMLIMIT="+options.MemoryLimit, fmt.Sprint("GOMAXPROCS=", options.MaxProcs))
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start the Collector: %w", err)
	}
	collector := &collectorProcess{command.Process, []string{"grpc://" + addresses[0], "http://" + addresses[1]}, make(chan struct{})}
	go func() {
		_ = command.Wait() // The log has the cause of an early exit.
		close(collector.exited)
	}()
	isReady, err := collector.pollUntil(ctx, startTimeout, func() (bool, error) {
		output, err := os.ReadFile(logFile.Name())
		return bytes.Contains(output, []byte(readyMessage)), err
	})
	if !isReady {
		collector.killProcess()
		return nil, cmp.Or(err, fmt.Errorf("the Collector was not ready after %v", startTimeout))
	}
	return collector, nil
}

// pollUntil reports whether isDone returned true within timeout. It fails if the Collector exits.
func (collector *collectorProcess) pollUntil(ctx context.Context, timeout time.Duration, isDone func() (bool, error)) (bool, error) {
	deadline := time.After(timeout)
	for {
		if done, err := isDone(); done || err != nil {
			return err == nil, err
		}
		select {
		case <-ctx.Done():
			return false, ctx.Err()
		case <-collector.exited:
			return false, errors.New("the Collector exited; see collector.log")
		case <-deadline:
			return false, nil
		case <-time.After(pollInterval):
		}
	}
}

func (collector *collectorProcess) killProcess() {
	_ = collector.process.Kill() // It fails only if the process has exited.
	<-collector.exited
}
