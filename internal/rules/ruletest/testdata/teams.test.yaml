# The directory is hidden, because passing.test.yaml reads all other rule files.
rule_files: [.teams/rules.yaml]
teams_file: .teams/teams.yaml
tests:
  - name: a team's rules match its own spans, and see only the service of another team's
    spans:
      - {span_id: 1, resource: {service.name: pay, namespace: shop}, attributes: {card: "4111"}}
      - {span_id: 2, parent_id: 1, resource: {service.name: cart, namespace: shop}, attributes: {card: own}}
      - {span_id: 3, parent_id: 2, resource: {service.name: cart, namespace: shop}}
    expected:
      all: [{value: 2}]
      kept: {matches: 2}
      callers:
        - {group: {parent.resource.service.name: pay}, value: 1}
        - {group: {parent.resource.service.name: cart, parent.span.card: own}, value: 1}
