package match

import (
	"encoding/binary"
	"slices"

	"github.com/spanfold/spanfold/internal/otlp/spanbatch"
)

// targetList holds the rows of one target during distributeRows, and is zero otherwise.
type targetList struct {
	positions []Position
	// class is an index in BatchEvaluator.routeClasses.
	class uint32
}

// routeClass is the targets that are in the same routes. They share one list of rows. Class 0 is in no route.
type routeClass struct {
	positions             []Position
	rowCount, targetCount uint32
	// The targets of this class that are also in the route numbered route move to the class successor.
	route, successor uint32
}

// targetFinder returns the distinct targets of one row, which are nodes or fields.
type targetFinder func(position Position) []int32

// distributeRows builds the read-only list of rows of each target, and overwrites its arguments. It returns the targets that have
// rows, which are valid until the next call. The caller must pass each to takeRows.
func (b *BatchEvaluator) distributeRows(list keyList, positions []Position, findTargets targetFinder) []int32 {
	keys, positions := b.findRoutes(list, positions, findTargets)
	var buckets []bucket
	switch {
	case len(b.routes) == 2: // All rows have route 1.
		buckets = []bucket{{end: uint32(len(keys)), key: 1}}
	case hasLongRuns(keys): // As with the rows of one resource.
		buckets = b.findRuns(keys)
	default:
		buckets = b.findBuckets(keyList{keys, len(b.routes)})
		positions = b.sortByBucket(keys, positions, buckets)
	}
	b.classifyTargets(buckets)
	// Each route is left with one target of each class, which collects the rows.
	for _, target := range b.targets {
		list := &b.targetLists[target]
		if class := &b.routeClasses[list.class]; class.positions == nil && !b.isFull() {
			class.positions = b.positions.allocate(int(class.rowCount))
			list.positions = class.positions[:0]
		}
	}
	if b.isFull() {
		clear(b.targetLists)
		return nil
	}
	for index, route := range b.routes {
		b.routes[index] = slices.DeleteFunc(route, func(target int32) bool { return b.targetLists[target].positions == nil })
	}
	for _, bucket := range buckets {
		for _, target := range b.routes[bucket.key] {
			list := &b.targetLists[target]
			list.positions = append(list.positions, positions[bucket.start:bucket.end]...)
		}
	}
	for _, target := range b.targets {
		b.targetLists[target].positions = b.routeClasses[b.targetLists[target].class].positions
	}
	return b.targets
}

// classifyTargets sets targets, and the class of each, by partition refinement.
func (b *BatchEvaluator) classifyTargets(buckets []bucket) {
	rowCounts := resizeBuffer(&b.offsets, len(b.routes))
	clear(rowCounts)
	for _, bucket := range buckets {
		rowCounts[bucket.key] += bucket.end - bucket.start
	}
	clear(b.routeClasses)
	b.targets, b.routeClasses = b.targets[:0], append(b.routeClasses[:0], routeClass{})
	freeClass := uint32(0) // Starts a list, linked by successor, of the classes without targets.
	for route, targets := range b.routes {
		for _, target := range targets {
			list := &b.targetLists[target]
			if list.class == 0 {
				b.targets = append(b.targets, target)
			}
			if class := b.routeClasses[list.class]; class.route != uint32(route) {
				successor := freeClass
				if successor == 0 {
					successor, b.routeClasses = uint32(len(b.routeClasses)), append(b.routeClasses, routeClass{})
				}
				freeClass = b.routeClasses[successor].successor
				b.routeClasses[successor] = routeClass{rowCount: class.rowCount + rowCounts[route]}
				b.routeClasses[list.class].route, b.routeClasses[list.class].successor = uint32(route), successor
			}
			previous := &b.routeClasses[list.class]
			successor := previous.successor
			if previous.targetCount--; previous.targetCount == 0 && list.class != 0 {
				previous.successor, freeClass = freeClass, list.class
			}
			list.class = successor
			b.routeClasses[successor].targetCount++
		}
	}
}

// findRoutes calls findTargets for one row of each key. It returns the rows that have a target, and for each its index
// in routes. It overwrites its arguments.
func (b *BatchEvaluator) findRoutes(
	list keyList, positions []Position, findTargets targetFinder,
) ([]valueKey, []Position) {
	entries, base := b.keyTable.beginLoop(list.keyCount, len(positions)+1)
	clear(b.routes)
	b.routes = append(b.routes[:0], nil)
	count := 0
	for index, key := range list.keys {
		entry := entries[key]
		if entry < base {
			entry = base
			if targets := findTargets(positions[index]); len(targets) > 0 && !b.isFull() {
				entry = base + b.addRoute(targets)
			}
			entries[key] = entry
		}
		list.keys[count], positions[count] = valueKey(entry-base), positions[index]
		count += toInteger(entry != base)
	}
	return list.keys[:count], positions[:count]
}

// addRoute returns an index in routes. Many values have the same targets, so it reuses one of the first routes.
func (b *BatchEvaluator) addRoute(targets []int32) uint32 {
	const maxComparedCount = 8
	for index, route := range b.routes[:min(len(b.routes), maxComparedCount)] {
		if slices.Equal(route, targets) {
			return uint32(index)
		}
	}
	b.routes = append(b.routes, b.routeTargets.clone(targets))
	return uint32(len(b.routes) - 1)
}

// hasLongRuns reports whether copying each run of equal keys costs less than sorting the keys.
func hasLongRuns(keys []valueKey) bool {
	const minMeanLength = 8
	changeCount := 0
	for index := 1; index < len(keys); index++ {
		changeCount += toInteger(keys[index] != keys[index-1])
	}
	return minMeanLength*changeCount <= len(keys)
}

func (b *BatchEvaluator) takeRows(target int32) (positions []Position) {
	positions, b.targetLists[target] = b.targetLists[target].positions, targetList{}
	return positions
}

func (b *BatchEvaluator) enqueueTargets(nodes []int32, classes classSet) {
	for _, node := range nodes {
		b.enqueueNode(node, nodeInput{positions: b.takeRows(node), classes: classes})
	}
}

// searchChildIndex passes each row to the indexed children for which it is a candidate.
func (b *BatchEvaluator) searchChildIndex(index *childIndex, input nodeInput) {
	for _, candidate := range index.fieldIndexes {
		b.searchFieldIndex(candidate, input)
	}
	if index.attributeClasses&input.classes == 0 {
		return
	}
	// Most rows lack most of these attributes, so each index receives only the rows whose shape has its attribute.
	positions := b.selectClasses(input, index.attributeClasses)
	rows, shapes := &b.rows, resizeBuffer(&b.keys, len(positions))
	for index, position := range positions {
		shapes[index] = valueKey(rows.locations[position].shape)
	}
	var fields []int32
	findFields := func(sample Position) []int32 {
		fields = fields[:0]
		for _, column := range rows.batch.GetShape(rows.locations[sample].shape).Columns {
			if field := rows.fieldsByColumn[column]; field != noField && index.attributeIndexes[field] != nil {
				fields = append(fields, field)
			}
		}
		return fields
	}
	fields = slices.Clone(b.distributeRows(keyList{shapes, rows.batch.ShapeCount()}, positions, findFields))
	inputs := make([]nodeInput, len(fields))
	for fieldIndex, field := range fields {
		inputs[fieldIndex] = nodeInput{positions: b.takeRows(field), classes: input.classes}
	}
	for fieldIndex, field := range fields {
		b.searchFieldIndex(index.attributeIndexes[field], inputs[fieldIndex])
	}
}

func (b *BatchEvaluator) searchFieldIndex(index *fieldIndex, input nodeInput) {
	if b.isFull() {
		return
	}
	positions := b.selectClasses(input, index.classes)
	var list keyList
	if index.durationBounds != nil {
		list = b.gatherDurationKeys(index.durationBounds, positions)
	} else {
		list = b.gatherKeys(index.field, positions)
	}
	findChildren := func(sample Position) []int32 {
		e := b.rowEvaluator
		e.fields.setRow(sample)
		e.beginTraversal(allClasses)
		e.searchFieldIndex(index)
		return e.queue[:e.queueLength]
	}
	b.enqueueTargets(b.distributeRows(list, positions, findChildren), input.classes&index.classes)
}

// conditionSets numbers the distinct sets of resource conditions that the rows satisfy.
type conditionSets struct {
	sets      [][]int32
	keys      []valueKey // By position: an index in sets. It is empty until the first use.
	usedBytes int
}

func (s *conditionSets) reset() { *s = conditionSets{keys: s.keys[:0]} }

// searchGuards passes each row to the children whose resource condition it satisfies.
func (b *BatchEvaluator) searchGuards(node *trieNode, input nodeInput) {
	sets := &b.conditionSets
	if len(sets.keys) == 0 {
		b.findConditionSets()
	}
	if b.isFull() {
		return
	}
	positions := b.selectClasses(input, allClasses)
	keys := resizeBuffer(&b.keys, len(positions))
	for index, position := range positions {
		keys[index] = sets.keys[position]
	}
	b.rows.yielder.AddWork(rowStepNanos * len(keys))
	findChildren := func(sample Position) []int32 {
		nodes := b.rowEvaluator.queue[:0]
		for _, condition := range sets.sets[sets.keys[sample]] {
			if index, isFound := slices.BinarySearch(node.guardConditions, condition); isFound {
				nodes = append(nodes, node.guardedChildren[index])
			}
		}
		return nodes
	}
	b.enqueueTargets(b.distributeRows(keyList{keys, len(sets.sets)}, positions, findChildren), input.classes)
}

func (b *BatchEvaluator) findConditionSets() {
	sets, resources := &b.conditionSets, b.rows.resources
	keysByResource, keysBySet := map[spanbatch.Code]valueKey{}, map[string]valueKey{}
	var encodedSet []byte
	findKey := func(resource spanbatch.Code) valueKey {
		key, isKnown := keysByResource[resource]
		if isKnown || b.isFull() {
			return key
		}
		body, _ := spanbatch.SplitHeader(b.rows.batch.GetValue(resource))
		b.rows.yielder.AddWork(len(body))
		b.resourceEvaluator.fields.setResource(body)
		conditions := b.resourceEvaluator.findResourceConditions()
		encodedSet = encodedSet[:0]
		for _, condition := range conditions {
			encodedSet = binary.LittleEndian.AppendUint32(encodedSet, uint32(condition))
		}
		if key, isKnown = keysBySet[string(encodedSet)]; !isKnown {
			key, sets.sets = valueKey(len(sets.sets)), append(sets.sets, slices.Clone(conditions))
			keysBySet[string(encodedSet)] = key
			sets.usedBytes += mapEntryBytes + 2*len(encodedSet)
		}
		keysByResource[resource] = key
		return key
	}
	var key valueKey
	for position := range resizeBuffer(&sets.keys, len(resources)) {
		if position == 0 || resources[position] != resources[position-1] {
			key = findKey(resources[position])
		}
		sets.keys[position] = key
	}
}
