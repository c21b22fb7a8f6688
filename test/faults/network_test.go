package faults

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
)

// namespaceCommand prefixes a command that runs in new network and mount namespaces. The private /run
// holds the names of the nodes' namespaces, so they end with the command.
var namespaceCommand = []string{"unshare", "--net", "--mount", "sh", "-ec", `
	mount -t tmpfs tmpfs /run
	ip link set lo up
	ip address add ` + routerHost + `/32 dev lo
	echo 1 > /proc/sys/net/ipv4/ip_forward
	# A new namespace inherits arp_ignore, with which the router would not answer for its address.
	for scope in all default; do echo 0 > /proc/sys/net/ipv4/conf/$scope/arp_ignore; done
	exec "$@"`, "sh"}

// routerHost is the address of the test's namespace, which holds the clients and routes between the nodes.
const routerHost = "10.0.0.254"

func runCommand(ctx context.Context, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return nil
}

func (cluster *cluster) runIP(format string, arguments ...any) {
	cluster.requireNoError(runCommand(cluster.ctx, strings.Fields("ip "+fmt.Sprintf(format, arguments...))...))
}

// createHost returns the address of a new node, and creates its network namespace if the test has its own.
func (cluster *cluster) createHost(id string, number int) string {
	if !*isInNamespace {
		return fmt.Sprint("127.0.1.", number)
	}
	host := fmt.Sprint("10.0.0.", number)
	cluster.runIP("netns add %s", id)
	cluster.runIP("link add veth%d up type veth peer name eth0 netns %s", number, id)
	cluster.runIP("-n %s address add %s/32 dev eth0", id, host)
	cluster.runIP("-n %s link set lo up", id)
	cluster.runIP("-n %s link set eth0 up", id)
	cluster.runIP("-n %s route add default via %s dev eth0 onlink", id, routerHost)
	cluster.runIP("route add %s/32 dev veth%d", host, number)
	return host
}

// selectPackets returns a routing rule selector for each pair of a source and another destination.
func selectPackets(sources, destinations []*node, condition string) []string {
	var selectors []string
	for _, source := range sources {
		for _, destination := range destinations {
			if source != destination {
				selectors = append(selectors, fmt.Sprintf("from %s to %s %s", source.host, destination.host, condition))
			}
		}
	}
	return selectors
}

// dropPackets makes the router silently drop the selected packets until wait returns.
func (cluster *cluster) dropPackets(selectors []string, wait func()) {
	priority := cluster.partitionCount.Add(1) // It keeps the rules of overlapping partitions distinct.
	for _, selector := range selectors {
		cluster.runIP("rule add priority %d %s blackhole", priority, selector)
	}
	wait()
	for _, selector := range selectors {
		cluster.runIP("rule delete priority %d %s blackhole", priority, selector)
	}
}
