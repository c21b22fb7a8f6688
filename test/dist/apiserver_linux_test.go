package dist

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/etcd/server/v3/embed"
	"go.yaml.in/yaml/v3"

	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

// apiServer is Kubernetes' API server on loopback. It has no controllers, so it validates pods but runs none.
type apiServer struct {
	url, token, directory, helm string
	client                      *http.Client
}

func startEtcd(t *testing.T, port int) (clientURL string) {
	config := embed.NewConfig()
	config.Dir, config.LogLevel, config.UnsafeNoFsync = t.TempDir(), "fatal", true
	config.ListenClientUrls = []url.URL{{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", port)}}
	config.ListenPeerUrls = []url.URL{{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", port+1)}}
	config.AdvertiseClientUrls, config.AdvertisePeerUrls = config.ListenClientUrls, config.ListenPeerUrls
	config.InitialCluster = config.InitialClusterFromName(config.Name)
	etcd, err := embed.StartEtcd(config)
	requireNoError(t, err)
	t.Cleanup(etcd.Close)
	<-etcd.Server.ReadyNotify()
	return config.ListenClientUrls[0].String()
}

func startAPIServer(t *testing.T) *apiServer {
	program := clustertest.FindProgram(t, "kube-apiserver")
	port, err := localcluster.FindFreePorts(3)
	requireNoError(t, err)
	server := &apiServer{url: fmt.Sprint("https://127.0.0.1:", port), token: rand.Text(), directory: t.TempDir(), helm: clustertest.FindProgram(t, "helm")}
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	requireNoError(t, err)
	for name, content := range map[string]string{
		"accounts.key": string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})),
		"tokens.csv":   server.token + ",operator,operator,system:masters",
		"kubeconfig": fmt.Sprintf(`{apiVersion: v1, kind: Config, current-context: test, contexts: [{name: test, context: {cluster: test, user: test}}],
  clusters: [{name: test, cluster: {server: %q, certificate-authority: apiserver.crt}}], users: [{name: test, user: {token: %q}}]}`, server.url, server.token),
	} {
		requireNoError(t, os.WriteFile(filepath.Join(server.directory, name), []byte("\n"+content), 0o600))
	}
	command := exec.CommandContext(t.Context(), program, "--etcd-servers="+startEtcd(t, port+1), fmt.Sprint("--secure-port=", port),
		"--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", "--endpoint-reconciler-type=none", "--service-cluster-ip-range=10.0.0.0/24",
		"--cert-dir=.", "--token-auth-file=tokens.csv", "--authorization-mode=RBAC", "--service-account-issuer=test",
		"--service-account-key-file=accounts.key", "--service-account-signing-key-file=accounts.key")
	var output strings.Builder
	command.Dir, command.Stderr, command.Env = server.directory, &output, []string{"GOMAXPROCS=4"}
	requireNoError(t, command.Start())
	t.Cleanup(func() {
		if err := command.Wait(); t.Failed() { // The end of t.Context has killed it.
			t.Logf("kube-apiserver ended with %v:\n%s", err, output.String()[max(output.Len()-2000, 0):])
		}
	})
	waitUntil(t, func() error {
		certificates, _ := os.ReadFile(filepath.Join(server.directory, "apiserver.crt")) // The request fails until the server has written it.
		config := &tls.Config{RootCAs: x509.NewCertPool()}
		config.RootCAs.AppendCertsFromPEM(certificates)
		server.client = &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
		_, err := sendRequest(server.client, http.MethodGet, server.url+"/readyz", server.token, "", http.StatusOK)
		return err
	})
	return server
}

// release is the Helm release "spanfold" in one namespace.
type release struct {
	*apiServer
	t         *testing.T
	namespace string
}

// runHelm installs or upgrades the release. It ignores the user's configuration of Helm and Kubernetes.
func (release release) runHelm(chart string, arguments ...string) error {
	command := exec.CommandContext(release.t.Context(), release.helm, "upgrade", "--install", "spanfold", chart, "--namespace="+release.namespace)
	command.Args = append(command.Args, arguments...)
	command.Env = []string{"HOME=" + release.t.TempDir(), "KUBECONFIG=" + filepath.Join(release.directory, "kubeconfig"), "GOMAXPROCS=2"}
	// A warning reports an unknown field, or a violation of the namespace's security standard.
	if output, err := command.CombinedOutput(); err != nil || strings.Contains(strings.ToLower(string(output)), "warning") {
		return fmt.Errorf("helm %q ended with error %w: %s", arguments, err, output)
	}
	return nil
}

func (release release) upgradeChart(arguments ...string) {
	release.t.Helper()
	requireNoError(release.t, release.runHelm(chartPath, arguments...))
}

func (release release) requestObject(method, group, path, body string) []byte {
	release.t.Helper()
	content, err := sendRequest(release.client, method, release.url+group+"/namespaces/"+release.namespace+"/"+path, release.token, body, http.StatusOK)
	requireNoError(release.t, err)
	return content
}

// scaleGroup sends the request of "kubectl scale".
func (release release) scaleGroup(group string, replicaCount int) {
	release.t.Helper()
	release.requestObject(http.MethodPatch, "/apis/apps/v1", "statefulsets/spanfold-"+group+"/scale?fieldManager=kubectl", fmt.Sprintf(`{"spec": {"replicas": %d}}`, replicaCount))
}

func (release release) checkGroup(group, expectedImage string, expectedCount int) (set statefulSet) {
	release.t.Helper()
	requireNoError(release.t, yaml.Unmarshal(release.requestObject(http.MethodGet, "/apis/apps/v1", "statefulsets/spanfold-"+group, ""), &set))
	if image := set.Spec.Template.Spec.Containers[0].Image; image != expectedImage || set.Spec.Replicas != expectedCount {
		release.t.Errorf("group %s has %d replicas of %s, expected %d of %s", group, set.Spec.Replicas, image, expectedCount, expectedImage)
	}
	return set
}

func (release release) checkObjectContains(group, path, expected string) {
	release.t.Helper()
	if actual := string(release.requestObject(http.MethodGet, group, path, "")); !strings.Contains(actual, expected) {
		release.t.Errorf("%s is %s, expected it to contain %s", path, actual, expected)
	}
}

func checkScaling(release release) {
	release.upgradeChart("--set=image=first,groups.worker.replicas=2,groups.collector.replicas=4")
	release.upgradeChart("--reuse-values", "--set=image=second,groups.worker.replicas=3")
	release.checkGroup("worker", "second", 3)
	release.scaleGroup("worker", 5)
	release.scaleGroup("collector", 600)
	release.upgradeChart("--reuse-values", "--set=image=third")
	release.checkGroup("core", "third", 3)
	if release.checkGroup("worker", "third", 5).Spec.Template.Spec.Affinity == nil || release.checkGroup("collector", "third", 600).Spec.Template.Spec.Affinity != nil {
		release.t.Error("expected that only workers need a machine each")
	}
	release.upgradeChart("--reuse-values", "--set=groups.worker.replicas=6", "--force-conflicts")
	release.checkGroup("worker", "third", 6)
}

func checkOptionalValues(release release) {
	release.upgradeChart("--set=image=first,groups.collector.autoscaling.enabled=true,groups.collector.autoscaling.maxReplicas=700",
		"--set=groups.query.replicas=2,groups.query.exclusive=true,groups.query.resources.limits.memory=6Gi,serviceAccount.annotations.role=traces")
	release.checkObjectContains("/apis/autoscaling/v2", "horizontalpodautoscalers/spanfold-collector", `"maxReplicas":700`)
	release.checkObjectContains("/api/v1", "serviceaccounts/spanfold", `"role":"traces"`)
	release.checkObjectContains("/api/v1", "services/spanfold-api", `"app.kubernetes.io/component":"query"`)
	release.checkGroup("collector", "first", 1)
	release.scaleGroup("collector", 40)
	release.upgradeChart("--reuse-values", "--set=image=second")
	release.checkGroup("collector", "second", 40)
	if actual := release.checkGroup("query", "second", 2).Spec.Template.Spec; actual.ServiceAccountName != "spanfold" || actual.Containers[0].Resources.Limits["memory"] != "6Gi" {
		release.t.Errorf("the query pod is %+v, expected the account spanfold and a limit of 6Gi", actual)
	}
}

func checkReleasedValues(release release) {
	values := "--set=groups.worker.replicas=2,groups.core.resources.requests.memory=16Gi,extraArgs={--window=30s},podAnnotations.team=tracing"
	requireNoError(release.t, release.runHelm("testdata/chart-0.4.0.tgz", "--set=image=first", values))
	release.upgradeChart("--reuse-values", "--set=image=second") // It also reuses the old chart's defaults.
	release.checkGroup("worker", "second", 2)
	release.upgradeChart("--set=image=third", values)
	if actual := release.checkGroup("core", "third", 3).Spec.Template.Spec.Containers[0].Resources.Limits["memory"]; actual != "16Gi" {
		release.t.Errorf("the memory limit is %q, expected the request of 16Gi", actual)
	}
}

// checkFullStop follows the changelog's procedure for the upgrade from release 0.4.0.
func checkFullStop(release release) {
	values := filepath.Join(release.t.TempDir(), "values.yaml")
	requireNoError(release.t, os.WriteFile(values, []byte("{groups: {worker: {replicas: 2}}, extraArgs: [--max-in-flight-bytes, 268435456]}"), 0o600))
	requireNoError(release.t, release.runHelm("testdata/chart-0.4.0.tgz", "--set=image=first", "--values="+values))
	release.scaleGroup("core", 0)
	release.scaleGroup("worker", 0)
	release.upgradeChart("--set=image=second", "--values="+values)
	release.checkGroup("worker", "second", 2)
	container := release.checkGroup("core", "second", 3).Spec.Template.Spec.Containers[0]
	if actual := container.Args[len(container.Args)-1]; actual != "268435456" {
		release.t.Errorf("the last argument is %q, expected 268435456", actual)
	}
	if actual := container.LivenessProbe.GracePeriodSeconds; actual != 120 {
		release.t.Errorf("the liveness probe's grace period is %d s, expected 120 s without the restart lock's timeout", actual)
	}
}

func checkInvalidValues(release release) {
	for value, expected := range map[string]string{
		"replicaCount=3": "'replicaCount' not allowed", "groups.worker.replica=3": "'replica' not allowed", "groups.ingester.replicas=1": "'ingester' not allowed",
		"groups.core.replicas=5": "'replicas' not allowed", "groups.core.resources.limit.memory=1Gi": "'limit' not allowed",
		"groups.worker.replicas=-1": "/groups/worker/replicas", "groups.query.exclusive=true": "groups.query.replicas is 0",
	} {
		if actual := fmt.Sprint(release.runHelm(chartPath, "--set=image=first,"+value)); !strings.Contains(actual, expected) {
			release.t.Errorf("the error for %s is %q, expected %q", value, actual, expected)
		}
	}
}

func TestChartAgainstAPIServer(t *testing.T) {
	t.Parallel()
	server := startAPIServer(t)
	for namespace, checkRelease := range map[string]func(release){
		"scaling": checkScaling, "optional-values": checkOptionalValues, "released-values": checkReleasedValues, "invalid-values": checkInvalidValues,
		"full-stop": checkFullStop,
	} {
		t.Run(namespace, func(t *testing.T) {
			body := fmt.Sprintf(`{"metadata": {"name": %q, "labels": {"pod-security.kubernetes.io/warn": "restricted"}}}`, namespace)
			_, err := sendRequest(server.client, http.MethodPost, server.url+"/api/v1/namespaces", server.token, body, http.StatusCreated)
			requireNoError(t, err)
			checkRelease(release{apiServer: server, t: t, namespace: namespace})
		})
	}
}
