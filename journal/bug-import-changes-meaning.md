# Imported rules differed from their source without a note

**Found by** an independent tester (a model) of the connectors (`import_misses_changed_fields`), and by a review of earlier issues.

**How it showed:** span metrics had no `_sum`, counted spans without `service.name`, and were imported behind processors that change
the service name or the span name. A keep rule for the string "200" also matched the integer.

**Cause:** the importer assumed that no resource detector sets `service.name`, and that redaction changes only attributes. The other differences were overlooked.

**Fix:** a `:sum` rule follows the histogram, and all three rules require `service.name`. Any detector that is not known to leave that attribute alone, such as `env` or `heroku`,
may change it, and a redaction sanitizer may change the name. TraceQL cannot test a value's type, so each attribute policy gets a note on what else it matches.

**Cost:** one more rule per connector. Behind the `env` detector, the import needs `--ignore resourcedetection`.

**Tests:** `TestProcessorsThatChangeDefaultDimensions`, `TestConvertCompleteConfiguration` and `TestConvertSettings`.
