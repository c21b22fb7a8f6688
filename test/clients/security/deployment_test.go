package security

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/security"
)

const hostCount = 3

// hostEmulation replaces the page's first block. A host is a loopback address and the directory
// hosts/ADDRESS, so rsync becomes a local copy. The short window lets results seal within the test.
const hostEmulation = `A=%s B=%s C=%s CONFIG_DIR=config DATA_DIR=data
export SPANFOLD_WINDOW=5s SPANFOLD_LATENESS=15s
rsync() { local target="${*: -1}"; cp "${@:1:$#-1}" "hosts/${target/://}"; }
`

var shellBlock = regexp.MustCompile("(?s)```sh\n(.*?)```")

// deployment is the cluster of docs/deployment.md.
type deployment struct {
	*workspace
	scriptsByHeading map[string]string
	hosts            []string
	nodes            []nodeProcess
	// clientTLS trusts the cluster's CA, and has no certificate.
	clientTLS *tls.Config
}

// reserveHosts returns loopback addresses that no concurrent run of this test uses.
func reserveHosts(t *testing.T) (hosts []string) {
	for _, index := range rand.Perm(250) {
		host := fmt.Sprint("127.0.0.", index+2)
		if reservation, err := net.ListenPacket("udp", host+":9480"); err == nil {
			t.Cleanup(func() { _ = reservation.Close() })
			if hosts = append(hosts, host); len(hosts) == hostCount {
				return hosts
			}
		}
	}
	t.Fatalf("found the free loopback addresses %q, expected %d", hosts, hostCount)
	return nil
}

func (cluster *deployment) findScript(t *testing.T, heading string) string {
	t.Helper()
	if cluster.scriptsByHeading[heading] == "" {
		t.Fatalf("docs/deployment.md has no commands under the heading %q", heading)
	}
	return cluster.scriptsByHeading[heading]
}

func startDeployment(t *testing.T) *deployment {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux routes all of 127.0.0.0/8 to loopback")
	}
	page, err := os.ReadFile("../../../docs/deployment.md")
	requireNoError(t, err)
	cluster := &deployment{workspace: newWorkspace(t), hosts: reserveHosts(t), scriptsByHeading: map[string]string{}}
	for section := range strings.SplitSeq(string(page), "\n## ") {
		if heading, text, _ := strings.Cut(section, "\n"); shellBlock.MatchString(text) {
			cluster.scriptsByHeading[heading] = shellBlock.FindStringSubmatch(text)[1]
		}
	}
	cluster.prelude += fmt.Sprintf(hostEmulation, cluster.hosts[0], cluster.hosts[1], cluster.hosts[2])
	cluster.expectOutput(t, "mkdir -p hosts/{$A,$B,$C}/config\n"+cluster.findScript(t, "Create the certificates and tokens"), "Wrote token checkout-ci")
	for _, host := range cluster.hosts {
		cluster.nodes = append(cluster.nodes, cluster.startHost(t, host))
	}
	credentials, err := security.ClientConfig{CAFile: cluster.resolvePath("certs", "ca.crt")}.LoadCredentials()
	requireNoError(t, err)
	cluster.clientTLS = credentials.NewTLSConfig()

	rulesScript := cluster.findScript(t, "Apply rules")
	clientVariables, _, _ := strings.Cut(rulesScript, "\n")
	cluster.prelude += clientVariables + "\n"
	cluster.waitUntilReady(t, 0)
	cluster.expectOutput(t, rulesScript, "  checkout-ci  ")
	cluster.waitUntilReady(t, 1)
	return cluster
}

func (cluster *deployment) startHost(t *testing.T, host string) nodeProcess {
	return cluster.startNode(t, host, "HOST="+host+"; cd hosts/$HOST; export SPANFOLD_MONITOR_LISTEN=$HOST:9485; exec "+cluster.findScript(t, "Start the nodes"))
}

func (cluster *deployment) waitUntilReady(t *testing.T, ruleSet int64) {
	t.Helper()
	waitUntil(t, func() error {
		output, err := cluster.checkOutput("spanfold status -o json", "")
		if err != nil {
			return err
		}
		var status api.Status
		requireNoError(t, json.Unmarshal([]byte(output), &status))
		for _, process := range cluster.nodes {
			if !slices.ContainsFunc(status.Nodes, func(node api.Node) bool { return node.PID == process.pid && node.Accepting && node.RuleSet >= ruleSet }) {
				return fmt.Errorf("status is %s, expected process %d to accept spans with rule set %d", output, process.pid, ruleSet)
			}
		}
		return nil
	})
}

func TestDeploymentPage(t *testing.T) {
	t.Parallel()
	cluster := startDeployment(t)
	const spanCountPerTransport = 50
	var traceIDs []string
	for _, transport := range transports {
		traceIDs = append(traceIDs, strings.TrimSpace(cluster.expectOutput(t, cluster.formatSDKScript(t, transport, "", spanCountPerTransport), "")))
	}
	t.Run("IngestRefusals", cluster.testIngestRefusals)
	t.Run("RouteScopes", cluster.testRouteScopes)
	t.Run("TeamScopes", cluster.testTeamScopes)
	t.Run("TeamReads", cluster.testTeamReads)
	t.Run("CommandCredentials", cluster.testCommandCredentials)
	t.Run("MutualTLS", cluster.testMutualTLS)
	t.Run("OTLPOverHTTP2", cluster.testOTLPOverHTTP2)
	t.Run("CertificateRenewal", cluster.testCertificateRenewal)
	t.Run("Metrics", cluster.testMetrics)
	t.Run("TokenRevocation", cluster.testTokenRevocation)
	t.Run("SecretsStayPrivate", cluster.testSecretsStayPrivate)

	// The member rejoins the quorum with its renewed certificate.
	cluster.nodes[1].stop()
	cluster.nodes[1] = cluster.startHost(t, cluster.hosts[1])
	cluster.waitUntilReady(t, 1)
	t.Run("NodeRemoval", cluster.testNodeRemoval)
	for index, transport := range transports {
		cluster.waitForOutput(t, "spanfold query checkout_requests --token-file grafana.token -o json --group name="+transport+" | grep sealed",
			fmt.Sprintf(`"count":%d,`, spanCountPerTransport))
		cluster.waitForOutput(t, "spanfold trace --token-file grafana.token -o json "+traceIDs[index], `"status":"complete"`)
	}
	cluster.waitForOutput(t, "spanfold backup saved", "")
	t.Run("MemberRemovalWithoutQuorum", cluster.testMemberRemovalWithoutQuorum)
}

func (cluster *deployment) testSecretsStayPrivate(t *testing.T) {
	var secrets []string
	for _, name := range tokenNames {
		secrets = append(secrets, cluster.readFile(t, name+".token"))
	}
	textsBySource := map[string]string{
		"status": cluster.expectOutput(t, "spanfold status -o json; spanfold rules history -o json", "applied_by"), "auth.yaml": cluster.readFile(t, "auth.yaml"),
	}
	privatePaths := []string{"certs", "auth.yaml", "operator.token"}
	for index, host := range cluster.hosts {
		secrets = append(secrets, strings.Split(cluster.readFile(t, "certs", host, "tls.key"), "\n")[2])
		textsBySource["log of "+host] = cluster.readFile(t, host+".log")
		textsBySource["arguments of "+host] = cluster.expectOutput(t, fmt.Sprintf("cat /proc/%d/cmdline", cluster.nodes[index].pid), "--tls-dir")
		privatePaths = append(privatePaths, filepath.Join("hosts", host, "data"))
	}
	for source, text := range textsBySource {
		if slices.ContainsFunc(secrets, func(secret string) bool { return strings.Contains(text, secret) }) {
			t.Errorf("%s holds a secret: %s", source, text)
		}
	}
	for _, root := range privatePaths {
		_, err := os.Stat(cluster.resolvePath(root))
		requireNoError(t, err)
		// A node may delete a file during the walk.
		requireNoError(t, filepath.Walk(cluster.resolvePath(root), func(path string, info fs.FileInfo, err error) error {
			if err == nil && info.Mode().Perm()&0o077 != 0 {
				t.Errorf("%s has mode %s, expected access by its owner only", path, info.Mode())
			}
			return nil
		}))
	}
}

func (cluster *deployment) testNodeRemoval(t *testing.T) {
	cluster.expectFailure(t, "spanfold node drain $C --token-file grafana.token", `needs "admin"`)
	cluster.waitForOutput(t, "timeout 60 spanfold node drain $C", "is drained")
	cluster.nodes[2].stop()
	cluster.expectFailure(t, "spanfold node remove $C --token-file grafana.token", `needs "admin"`)
	cluster.waitForOutput(t, "spanfold node remove $C", "")
	members, err := sendRequest(newHTTPClient(cluster.loadNodeTLS(t, "certs")), http.MethodGet, "https://"+cluster.hosts[0]+":9483/members", nil)
	if err != nil || strings.Count(members.body, `"peerURLs"`) != 2 || strings.Contains(members.body, cluster.hosts[2]+":") {
		t.Errorf("etcd's members are %s with error %v, expected two without %s", members.body, err, cluster.hosts[2])
	}
}

// testMemberRemovalWithoutQuorum stops one of the two remaining members.
func (cluster *deployment) testMemberRemovalWithoutQuorum(t *testing.T) {
	cluster.nodes[1].stop()
	cluster.waitForOutput(t, "spanfold node remove $B --disk-lost --join $A:9482 --tls-dir certs/$A && spanfold rules status 1", "checkout_requests")
}
