package security

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"
)

// tokenNames are those of the deployment page, with the scopes admin, ingest, read and rules:checkout.
var tokenNames = []string{"operator", "services", "grafana", "checkout-ci"}

func (cluster *deployment) testRouteScopes(t *testing.T) {
	authorizations := map[string]string{"missing": "", "unknown": "Bearer spanfold_unknown", "schemeless": cluster.readFile(t, "operator.token")}
	for _, name := range tokenNames {
		authorizations[name] = "Bearer " + cluster.readFile(t, name+".token")
	}
	const traceID = "0123456789abcdef0123456789abcdef"
	client := newHTTPClient(cluster.clientTLS)
	for allowedNames, routes := range map[string][]string{
		"missing unknown schemeless operator services grafana checkout-ci": {
			"GET 9480/", "GET 9480/static/main.js", "GET 9480/healthz", "GET 9480/readyz", "GET 9485/healthz", "GET 9485/readyz",
		},
		"operator services": {"POST 4318/v1/traces"},
		"operator grafana": {
			"GET 9480/spanfold/v1/results", "GET 9480/spanfold/v1/windows", "GET 9480/spanfold/v1/traces/" + traceID, "GET 9480/spanfold/v1/status",
			"GET 9480/spanfold/v1/usage", "POST 9480/spanfold/v1/rules/preview", "GET 9480/prometheus/api/v1/labels",
			"POST 9480/prometheus/api/v1/query?query=1", "GET 9480/tempo/api/search", "GET 9480/tempo/api/traces/" + traceID,
			"GET 9480/spanfold/v1/traces/" + traceID + "/spans", "GET 9480/metrics", "GET 9485/metrics", "GET 9480/static/../spanfold/v1/status",
		},
		"operator grafana checkout-ci": {
			"GET 9480/spanfold/v1/rules", "GET 9480/spanfold/v1/rules/1", "GET 9480/spanfold/v1/rules/history", "POST 9480/spanfold/v1/rules/diff",
		},
		"operator": {
			"POST 9480/spanfold/v1/rules", "POST 9480/spanfold/v1/nodes/absent/drain", "POST 9480/spanfold/v1/nodes/absent/remove",
			"POST 9480/spanfold/v1/nodes/discard-uploads",
			"POST 9480/spanfold/v1/backup/snapshot", "POST 9480/spanfold/v1/backup/restores", "POST 9480/spanfold/v1/backup/restores/target",
			"GET 9485/debug/pprof/", "GET 9485/debug/pprof/heap", "GET 9480/spanfold/v1/unlisted", "DELETE 9480/spanfold/v1/status", "POST 9480/",
		},
	} {
		for _, route := range routes {
			method, portAndPath, _ := strings.Cut(route, " ")
			for name, authorization := range authorizations {
				actual, err := sendRequest(client, method, "https://"+cluster.hosts[0]+":"+portAndPath, map[string]string{"Authorization": authorization})
				requireNoError(t, err)
				isAllowed, isKnown := slices.Contains(strings.Fields(allowedNames), name), slices.Contains(tokenNames, name)
				if (actual.statusCode == http.StatusUnauthorized) != (!isAllowed && !isKnown) || (actual.statusCode == http.StatusForbidden) != (!isAllowed && isKnown) {
					t.Errorf("%s with token %s: status is %d with body %.200q, expected access for %s only", route, name, actual.statusCode, actual.body, allowedNames)
				}
			}
		}
	}
}

func (cluster *deployment) testTeamScopes(t *testing.T) {
	const asTeam = " --token-file checkout-ci.token"
	cluster.expectOutput(t, "sed s/checkout/search/g checkout.yaml > search.yaml; spanfold rules apply search.yaml", "Created rule set 2")
	for script, expected := range map[string]string{
		"spanfold rules apply checkout.yaml --prune" + asTeam:                                                                   `needs "admin", or --team`,
		"spanfold rules rollback 1 --prune" + asTeam:                                                                            `needs "admin", or --team`,
		"spanfold rules apply search.yaml --team search" + asTeam:                                                               `needs "rules:search"`,
		"spanfold rules rollback 1 --team search --prune" + asTeam:                                                              `needs "rules:search"`,
		"spanfold rules apply search.yaml --team checkout" + asTeam:                                                             `has team "search"`,
		"spanfold rules apply checkout.yaml --team checkout --token-file grafana.token":                                         `needs "rules:checkout"`,
		"sed s/checkout_/search_/ checkout.yaml > taken.yaml; spanfold rules apply taken.yaml --team checkout --prune" + asTeam: `belongs to team "search"`,
	} {
		cluster.expectFailure(t, script, expected)
	}
	cluster.expectFailure(t, `echo "groups: [{name: health, team: checkout, rules: [{sample: health, expr: '{}', ratio: 0}]}]" > health.yaml; `+
		"spanfold rules apply health.yaml --team checkout"+asTeam, "needs the admin scope")
	cluster.expectFailure(t, "spanfold rules resume checkout_requests"+asTeam, `needs "admin"`)
	cluster.expectFailure(t, "spanfold rules suspend search_requests --team checkout"+asTeam, `belongs to team "search"`)
	cluster.expectFailure(t, "echo 'teams: []' > teams.yaml; spanfold teams apply teams.yaml"+asTeam, `needs "admin"`)
	cluster.expectOutput(t, "spanfold rules resume checkout_requests --team checkout"+asTeam, "No changes")

	cluster.expectOutput(t, "sed s/_requests/_copy/ checkout.yaml | tail -n 2 | cat checkout.yaml - > more.yaml; spanfold rules diff more.yaml --team checkout"+asTeam, "1 added")
	cluster.expectOutput(t, "spanfold rules apply more.yaml --team checkout --prune"+asTeam, "Created rule set 3")
	cluster.expectOutput(t, "spanfold rules rollback 1 --team checkout --prune"+asTeam, "Created rule set 4")
	cluster.expectOutput(t, "spanfold rules status 4"+asTeam, "search_requests")
	cluster.expectOutput(t, "spanfold rules history --diff | grep -o 'Z by [a-z-]*' | xargs", "Z by checkout-ci Z by checkout-ci Z by operator Z by checkout-ci")
}

// testTeamReads runs the commands with a team's token. The simulation tests what the responses hide.
func (cluster *deployment) testTeamReads(t *testing.T) {
	const asTeam = " --token-file checkout-read.token"
	cluster.expectOutput(t, `spanfold tokens create checkout-read --scope read:checkout --auth-file auth.yaml --output-file checkout-read.token
for HOST in "$A" "$B" "$C"; do rsync -p auth.yaml "$HOST:$CONFIG_DIR/"; done`, "Wrote token")
	time.Sleep(time.Second) // The documented delay.
	cluster.expectFailure(t, "spanfold status"+asTeam, "has listed none of the teams")
	cluster.expectOutput(t, `echo "teams: [{name: checkout, selector: '{ resource.service.name = \"checkout\" }'}]" > teams.yaml
spanfold teams apply teams.yaml`, "rule set 5")
	for command, expected := range map[string]string{
		"status": "Teams:", "rules status 5": "checkout_requests", "rules history --diff": "checkout_requests",
		"rules diff more.yaml": "1 added", "usage": "checkout",
	} {
		cluster.waitForOutput(t, "spanfold "+command+asTeam+" > output.txt && ! grep search output.txt && cat output.txt", expected)
	}
	cluster.waitForOutput(t, "! spanfold trace 0123456789abcdef0123456789abcdef"+asTeam+" 2>&1", "no stored span of this token's teams")
	cluster.expectFailure(t, "spanfold rules preview search.yaml --token-file checkout-ci.token", "can preview only the rules of")
	cluster.expectFailure(t, "spanfold settings show"+asTeam, `needs "read"`)
}

func (cluster *deployment) testCommandCredentials(t *testing.T) {
	const (
		noTokenFile = "unset SPANFOLD_TOKEN_FILE; "
		generate    = "spanfold generate --rate 100 --duration 1s --services 5 --endpoint grpcs://$A:4317 --endpoint https://$A:4318"
		send        = `echo '{"resourceSpans":[{"scopeSpans":[{"spans":[{"traceId":"0123456789abcdef0123456789abcdef","spanId":"0123456789abcdef",` +
			`"name":"a","startTimeUnixNano":"1","endTimeUnixNano":"2"}]}]}]}' > span.json; spanfold send span.json --shift-time --endpoint grpcs://$A:4317`
	)
	cluster.expectOutput(t, noTokenFile+"SPANFOLD_TOKEN=$(cat grafana.token) spanfold status --api https://$B:9480", cluster.hosts[0])
	cluster.expectOutput(t, "spanfold rules status 1 --token-file <(cat grafana.token)", "checkout_requests")
	cluster.expectOutput(t, generate+" --token-file services.token", "acknowledged")
	cluster.expectOutput(t, send+" --token-file services.token", "1 spans accepted")
	for script, expected := range map[string]string{
		send + " --token-file grafana.token":        `needs "ingest"`,
		noTokenFile + "spanfold status":             "--token-file or SPANFOLD_TOKEN",
		"unset SPANFOLD_CA_FILE; spanfold status":   "unknown authority",
		"spanfold status --ca-file auth.yaml":       "holds no certificate",
		"spanfold status --token-file certs/ca.crt": "expected one token",
		"spanfold status --token text":              "unknown flag --token",
		"spanfold status --api http://$A:9480":      "HTTP request to an HTTPS server",
	} {
		cluster.expectFailure(t, script, expected)
	}
}
