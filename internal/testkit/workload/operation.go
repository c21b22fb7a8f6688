package workload

import (
	"bytes"
	"fmt"
	"sync"
)

// category is the type of instrumentation that produces a span.
type category uint8

const (
	categoryServer category = iota
	categoryRPCClient
	categoryDatabase
	categoryInternal
	categoryProducer
	categoryConsumer
	categoryCount
)

// spanKinds maps a category to its OTLP span kind.
var spanKinds = [categoryCount]uint64{
	categoryServer: 2, categoryRPCClient: 3, categoryDatabase: 3, categoryInternal: 1, categoryProducer: 4, categoryConsumer: 5,
}

const (
	// operationCount is the number of operations per category. A service uses Config.Routes of them.
	operationCount          = 1024
	operationAttributeCount = 6
)

var (
	entities = []string{
		"accounts", "addresses", "baskets", "brands", "campaigns", "carriers", "contracts", "coupons",
		"devices", "discounts", "disputes", "documents", "invoices", "items", "labels", "listings",
		"merchants", "messages", "offers", "orders", "parcels", "payouts", "plans", "policies",
		"prices", "products", "quotes", "receipts", "returns", "stores", "tickets", "users",
	}
	subresources = []string{"status", "history", "summary", "details", "events", "limits", "settings", "versions"}
	httpMethods  = []string{"GET", "POST", "GET", "PUT", "GET", "POST", "DELETE"}
	databases    = []string{"postgresql", "mysql", "cassandra"}
)

// operation holds the encoded fields that the spans of one route, query or function share.
type operation struct {
	name        string
	nameAndKind []byte
	// attributes[0] is the result code, which failureCodes replaces on an error span.
	attributes   [operationAttributeCount]variants
	failureCodes variants
}

// findOperationIndex returns the index of a service's operation with the given popularity rank.
func findOperationIndex(service, rank int) int {
	return (service*131 + rank*37) % operationCount
}

func splitOperationIndex(index int) (entity, subresource string, version int) {
	quotient := index / len(entities)
	return entities[index%len(entities)], subresources[quotient%len(subresources)], 1 + quotient/len(subresources)
}

func formatRoute(index int) string {
	entity, subresource, version := splitOperationIndex(index)
	return fmt.Sprintf("/api/v%d/%s/{id}/%s", version, entity, subresource)
}

func formatTable(index int) string {
	entity, subresource, version := splitOperationIndex(index)
	return fmt.Sprintf("%s_%s_v%d", entity, subresource, version)
}

// getOperations returns the immutable operation table, which depends on no parameter.
var getOperations = sync.OnceValue(func() *[operationCount][categoryCount]operation {
	var table [operationCount][categoryCount]operation
	// Operations share equal attributes, so that most of the bytes that spans copy stay in the CPU cache.
	interned := map[string]variants{}
	for index := range table {
		for spanCategory := range categoryCount {
			entry := buildOperation(spanCategory, index)
			for slot, attribute := range entry.attributes {
				key := string(bytes.Join(attribute, nil))
				if interned[key] == nil {
					interned[key] = attribute
				}
				entry.attributes[slot] = interned[key]
			}
			table[index][spanCategory] = entry
		}
	}
	return &table
})

func buildOperation(spanCategory category, index int) operation {
	entity, subresource, _ := splitOperationIndex(index)
	table := formatTable(index)
	var name string
	var result operation
	switch spanCategory {
	case categoryServer:
		method := httpMethods[index%len(httpMethods)]
		name = method + " " + formatRoute(index)
		// Real fleets send the status code both as an integer and as a string.
		result.failureCodes = encodeVariants("http.response.status_code", 500, 503, "500")
		result.attributes = [...]variants{
			encodeVariants("http.response.status_code", 200, 200, 200, 200, 200, 200, "200", "200", 204, 404),
			encodeVariants("http.route", formatRoute(index)),
			encodeVariants("http.request.method", method),
			encodeVariants("url.scheme", "https"),
			encodeVariants("network.protocol.version", "1.1"),
			encodeVariants("user_agent.original", "Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko)"),
		}
	case categoryRPCClient:
		name = "example.Resources/get_" + table
		result.failureCodes = encodeVariants("rpc.grpc.status_code", 4, 13, 14)
		result.attributes = [...]variants{
			encodeVariants("rpc.grpc.status_code", 0),
			encodeVariants("rpc.method", "get_"+table),
			encodeVariants("rpc.system", "grpc"),
			encodeVariants("rpc.service", "example.Resources"),
			encodeVariants("server.address", "mesh.production.svc.cluster.example"),
			encodeVariants("server.port", 8443),
		}
	case categoryDatabase:
		name = "SELECT " + table
		result.failureCodes = encodeVariants("db.response.status_code", "40001", "57014")
		result.attributes = [...]variants{
			encodeVariants("db.response.returned_rows", 0, 1, 1, 1, 20),
			encodeVariants("db.collection.name", table),
			encodeVariants("db.system.name", databases[index%len(databases)]),
			encodeVariants("db.operation.name", "SELECT"),
			encodeVariants("server.address", "database.production.svc.cluster.example"),
			encodeVariants("db.query.text", "SELECT id, state, updated_at FROM "+table+" WHERE customer_id = $1 LIMIT $2"),
		}
	case categoryInternal:
		name = "load_" + entity
		result.failureCodes = encodeVariants("app.retry.count", 3)
		result.attributes = [...]variants{
			encodeVariants("app.retry.count", 0),
			encodeVariants("code.function.name", name),
			encodeVariants("code.file.path", "/srv/application/source/handlers/"+subresource),
			encodeVariants("code.namespace", "com.example.application.handlers"),
			encodeVariants("thread.name", "request-executor"),
			encodeVariants("thread.id", 17, 18),
		}
	default:
		verb := "send"
		if spanCategory == categoryConsumer {
			verb = "process"
		}
		name = verb + " " + entity
		result.failureCodes = encodeVariants("error.type", "timeout")
		result.attributes = [...]variants{
			encodeVariants("messaging.batch.message_count", 1, 1, 10),
			encodeVariants("messaging.destination.name", entity),
			encodeVariants("messaging.system", "kafka"),
			encodeVariants("messaging.operation.type", verb),
			encodeVariants("server.address", "broker.production.svc.cluster.example"),
			encodeVariants("server.port", 9092),
		}
	}
	result.name = name
	result.nameAndKind = appendVarintField(appendBytesField(nil, fieldSpanName, name), fieldSpanKind, spanKinds[spanCategory])
	return result
}
