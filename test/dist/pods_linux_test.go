package dist

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/spanfold/spanfold/internal/localcluster"
	"github.com/spanfold/spanfold/internal/testkit/clustertest"
)

const chartPath = "../../deploy/helm"

var (
	requireNoError = clustertest.RequireNoError
	waitUntil      = clustertest.Waiter{Timeout: 3 * time.Minute}.WaitUntil
)

type probe struct {
	HTTPGet            struct{ Scheme, Port, Path string } `yaml:"httpGet"`
	GracePeriodSeconds int                                 `yaml:"terminationGracePeriodSeconds"`
}

type statefulSet struct {
	Kind     string
	Metadata struct{ Name string }
	Spec     struct {
		Replicas int
		Template struct {
			Spec struct {
				ServiceAccountName string `yaml:"serviceAccountName"`
				Affinity           any
				Containers         []struct {
					Image          string
					Args           []string
					Resources      struct{ Limits map[string]string }
					LivenessProbe  probe `yaml:"livenessProbe"`
					ReadinessProbe probe `yaml:"readinessProbe"`
				}
			}
		}
	}
}

// pod is a process with the arguments of a pod, and a loopback address for its DNS name.
type pod struct {
	name, group, directory                     string
	arguments                                  []string
	livenessURL, readinessURL, apiURL, otlpURL string
	command                                    *exec.Cmd
}

// podCluster is the pods of one release.
type podCluster struct {
	pods                         []*pod
	executable, directory, token string
	client                       *http.Client
}

func runProgram(t *testing.T, directory, program string, arguments ...string) []byte {
	t.Helper()
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir, command.Stderr = directory, t.Output()
	output, err := command.Output()
	requireNoError(t, err)
	return output
}

func renderStatefulSets(t *testing.T, helmArguments []string) (sets []statefulSet) {
	rendered := runProgram(t, "", clustertest.FindProgram(t, "helm"),
		append([]string{"template", "spanfold", chartPath, "--namespace=tracing", "--set=image=spanfold", "--kube-version=1.35.0"}, helmArguments...)...)
	for document := range bytes.SplitSeq(rendered, []byte("\n---\n")) {
		var set statefulSet
		if requireNoError(t, yaml.Unmarshal(document, &set)); set.Kind == "StatefulSet" {
			sets = append(sets, set)
		}
	}
	return sets
}

// createCredentials returns after it has set the cluster's token and client.
func (cluster *podCluster) createCredentials(t *testing.T, hosts []string) {
	runProgram(t, cluster.directory, cluster.executable, "certs", "create", "--output-dir=certs", "spanfold", "--extra-name="+strings.Join(hosts, ","))
	runProgram(t, cluster.directory, cluster.executable, "tokens", "create", "operator", "--scope=admin", "--auth-file=auth.yaml", "--output-file=operator.token")
	token, err := os.ReadFile(filepath.Join(cluster.directory, "operator.token"))
	requireNoError(t, err)
	authority, err := os.ReadFile(filepath.Join(cluster.directory, "certs/ca.crt"))
	requireNoError(t, err)
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(authority)
	cluster.token = strings.TrimSpace(string(token))
	cluster.client = &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
}

// startPods returns once all pods of the chart are live and ready.
func startPods(t *testing.T, helmArguments ...string) *podCluster {
	sets := renderStatefulSets(t, helmArguments)
	cluster := &podCluster{executable: clustertest.BuildBinary(t), directory: t.TempDir()}
	basePort, err := localcluster.FindFreeBasePort()
	requireNoError(t, err)
	common := []string{"/etc/spanfold/tls", "certs/spanfold", "/etc/spanfold/auth/", "", ":4317", fmt.Sprint(":", basePort), ":4318", fmt.Sprint(":", basePort+1), ":94", fmt.Sprint(":", basePort/100)}
	var hosts []string
	for _, set := range sets {
		for ordinal := range set.Spec.Replicas {
			name, host := fmt.Sprint(set.Metadata.Name, "-", ordinal), fmt.Sprint("127.0.0.", len(hosts)+1)
			hosts, common = append(hosts, host), append(common, name+".spanfold-nodes.tracing.svc", host)
			cluster.pods = append(cluster.pods, &pod{name: name, group: set.Metadata.Name, directory: filepath.Join(cluster.directory, name)})
		}
	}
	cluster.createCredentials(t, hosts)
	for index, pod := range cluster.pods {
		variables := strings.NewReplacer("$(POD_NAME)", pod.name, "$(NODE_NAME)", pod.name, "$(POD_ZONE)", "", "0.0.0.0", hosts[index], "/var/lib/spanfold", pod.directory)
		localizeText := func(text string) string { return strings.NewReplacer(common...).Replace(variables.Replace(text)) }
		formatURL := func(check probe) string {
			return localizeText(check.HTTPGet.Scheme + "://0.0.0.0:" + check.HTTPGet.Port + check.HTTPGet.Path)
		}
		container := sets[slices.IndexFunc(sets, func(set statefulSet) bool { return set.Metadata.Name == pod.group })].Spec.Template.Spec.Containers[0]
		pod.arguments = strings.Split(localizeText(strings.Join(container.Args, "\n")), "\n")
		pod.livenessURL, pod.readinessURL = formatURL(container.LivenessProbe), formatURL(container.ReadinessProbe)
		pod.apiURL, pod.otlpURL = localizeText("https://0.0.0.0:9480"), localizeText("https://0.0.0.0:4318")
		requireNoError(t, cluster.startPod(t, pod))
	}
	cluster.waitForAllProbes(t)
	return cluster
}

// waitForAllProbes returns once the probes of all pods succeed in the same attempt.
func (cluster *podCluster) waitForAllProbes(t *testing.T) {
	t.Helper()
	var urls []string
	for _, pod := range cluster.pods {
		urls = append(urls, pod.livenessURL, pod.readinessURL)
	}
	cluster.waitForStatusCode(t, http.StatusOK, urls...)
}

func (cluster *podCluster) startPod(t *testing.T, pod *pod) error {
	command := exec.CommandContext(t.Context(), cluster.executable, pod.arguments...)
	command.Dir, command.Stderr, pod.command = cluster.directory, t.Output(), command
	t.Cleanup(func() { _ = command.Wait() }) // The end of t.Context has killed it.
	return command.Start()
}

// sendRequest fails unless the response has the status code expected. A token may be empty.
func sendRequest(client *http.Client, method, url, token, body string, expected int) ([]byte, error) {
	request, err := http.NewRequest(method, url, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	if method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode != expected {
		return nil, fmt.Errorf("%s returned status %d, expected %d: %s", url, response.StatusCode, expected, content)
	}
	return content, err
}

func (cluster *podCluster) checkStatusCode(url string, expected int) error {
	_, err := sendRequest(cluster.client, http.MethodGet, url, "", "", expected)
	return err
}

func (cluster *podCluster) waitForStatusCode(t *testing.T, expected int, urls ...string) {
	t.Helper()
	waitUntil(t, func() (err error) {
		for _, url := range urls {
			err = errors.Join(err, cluster.checkStatusCode(url, expected))
		}
		return err
	})
}
