package node

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/export/destination"
	"github.com/spanfold/spanfold/internal/roles"
	"github.com/spanfold/spanfold/internal/security"
	"github.com/spanfold/spanfold/internal/server/promapi"
	"github.com/spanfold/spanfold/internal/server/receiver"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/s3"
)

var validID = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:-]{0,127}$`)

// Config holds the settings of one process.
type Config struct {
	ID            string   `help:"Name of the node. The data directory records it, and refuses another. Defaults to the recorded one, or for a new directory to the host name and the port of --listen."`
	Roles         []string `default:"collector,worker,query,meta" enum:"collector,worker,query,meta" help:"Roles of the node."`
	DataDirectory string   `help:"Directory of the node's data." name:"data-dir" required:"" type:"path"`
	Join          []string `default:"127.0.0.1:9482" help:"Client addresses of all meta nodes, or of an external etcd."`
	MachineID     string   `name:"machine-id" help:"Nodes with the same value or host name count as one host. Defaults to the zone and the boot ID of Linux, which the containers of one machine share."`
	Zone          string   `help:"Failure domain. The two copies of any data prefer different zones."`

	AdvertiseHost  string `help:"Host name or IP address at which other nodes reach this one. Defaults to the host of --listen."`
	Listen         string `default:"127.0.0.1:9481" help:"Address for calls between nodes."`
	MetaListen     string `default:"127.0.0.1:9482" help:"Client address of the embedded etcd member, which also uses the next two ports."`
	APIListen      string `default:"127.0.0.1:9480" help:"Address of the HTTP API."`
	OTLPGRPCListen string `default:"127.0.0.1:4317" help:"Address for OTLP over gRPC." name:"otlp-grpc-listen"`
	OTLPHTTPListen string `default:"127.0.0.1:4318" help:"Address for OTLP over HTTP." name:"otlp-http-listen"`
	MonitorListen  string `help:"Address of /metrics, /healthz, /readyz and /debug/pprof/, which are off by default."`

	// RestartLockTimeout keeps queries working if a supervisor restarts several nodes at once. It is off by default, because
	// a supervisor with a shorter timeout would kill the node before it has saved its streams. See journal/rolling-restarts.md.
	RestartLockTimeout time.Duration `default:"0s" help:"After SIGTERM, the longest time for which a worker or meta node keeps running while another one is down or restarting. 0 stops it at once."`

	CORSAllowedOrigins []string `help:"Origins whose pages may send OTLP over HTTP from a browser, such as https://app.example.com, https://*.example.com or *. None by default." name:"cors-allowed-origins"`

	MaxInFlightBytes int64              `default:"268435456" help:"Request bytes that a collector holds in memory before it refuses more."`
	MaxConnectionAge time.Duration      `default:"5m" help:"Age of an OTLP connection at which its next response asks the client to reconnect, so that a load balancer can move it. Each connection subtracts up to a quarter at random. 0 means never."`
	BatchInterval    time.Duration      `default:"210ms" help:"Longest time between two batches of OTLP requests. It is at most 70 ms under heavy traffic or if a client waits for each reply. A batch is read together and shares one fsync. Less gives faster acknowledgments at a higher cost."`
	Security         security.Config    `embed:""`
	PromQL           promapi.Limits     `embed:"" prefix:"promql-"`
	Limits           roles.Limits       `embed:""`
	Export           destination.Config `embed:""`
	S3               s3.Config          `embed:"" prefix:"s3-"`
	Settings         state.Settings     `embed:""`
	// DefaultedSettings is roles.Options.DefaultedSettings.
	DefaultedSettings []string `kong:"-"`

	EnableFailpoints bool `hidden:"" help:"For the demo: let the files in the directory <data-dir>.failpoints crash the node."`
}

// Validate reports settings that cannot work.
func (config *Config) Validate() error {
	failures := []error{config.Export.Validate(), config.S3.Validate()}
	if config.ID != "" && !validID.MatchString(config.ID) {
		failures = append(failures, fmt.Errorf("--id=%q: expected a match of %s", config.ID, validID))
	}
	if err := receiver.AllowedOrigins(config.CORSAllowedOrigins).Validate(); err != nil {
		failures = append(failures, fmt.Errorf("--cors-allowed-origins: %w", err))
	}
	if config.MaxConnectionAge < 0 {
		failures = append(failures, fmt.Errorf("--max-connection-age=%s: expected at least 0s", config.MaxConnectionAge))
	}
	if config.RestartLockTimeout < 0 {
		failures = append(failures, fmt.Errorf("--restart-lock-timeout=%s: expected at least 0s", config.RestartLockTimeout))
	}
	if len(config.Join) == 0 {
		failures = append(failures, errors.New("--join is empty, expected at least one address"))
	}
	for _, address := range append([]string{config.Listen, config.MetaListen}, config.Join...) {
		_, _, err := net.SplitHostPort(address)
		failures = append(failures, err)
	}
	if host, _, _ := net.SplitHostPort(config.formatAdvertisedAddress(config.Listen)); host == "" || net.ParseIP(host).IsUnspecified() {
		failures = append(failures, fmt.Errorf("--listen=%s names no host, so --advertise-host is required", config.Listen))
	}
	for _, address := range config.listListenAddresses() {
		if err := config.Security.CheckListenAddress(address); err != nil {
			return errors.Join(append(failures, err)...)
		}
	}
	return errors.Join(failures...)
}

// listListenAddresses returns the addresses that the node's roles use.
func (config *Config) listListenAddresses() []string {
	addressesByRole := map[string][]string{
		state.RoleMeta: {config.MetaListen}, state.RoleQuery: {config.APIListen}, state.RoleCollector: {config.OTLPGRPCListen, config.OTLPHTTPListen},
	}
	addresses := []string{config.Listen}
	for _, role := range slices.Compact(slices.Sorted(slices.Values(config.Roles))) {
		addresses = append(addresses, addressesByRole[role]...)
	}
	if config.MonitorListen != "" {
		addresses = append(addresses, config.MonitorListen)
	}
	return addresses
}

// listBindingAddresses returns the addresses whose change makes the node discard its cluster ID.
func (config *Config) listBindingAddresses() []string {
	if config.hasRole(state.RoleMeta) {
		return []string{config.formatAdvertisedAddress(config.MetaListen)}
	}
	return config.Join
}

func (config *Config) hasRole(role string) bool { return slices.Contains(config.Roles, role) }

func (config *Config) formatAdvertisedAddress(listenAddress string) string {
	host, port, _ := net.SplitHostPort(listenAddress)
	return net.JoinHostPort(cmp.Or(config.AdvertiseHost, host), port)
}
