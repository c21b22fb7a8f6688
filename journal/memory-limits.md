# Memory limits of regular expressions and traces

## Regular expressions

A total of instructions does not bound memory. Go gives an anchored program below 1,000 instructions a one-pass form, in
which each instruction copies its character class: `\pL{900}` retains 7.4 MB, and 10,000 literal instructions 0.46 MB. The
budget is therefore in bytes, estimated from the syntax tree, and a test compares the estimate with the heap. The parser
itself allocates a table for each Unicode class, so those are charged from the text.

A collector holds the rule set of every unsealed window, so equal patterns share one program through weak pointers.
The budget still counts each occurrence, because each is parsed.
Compilation waits for the first use, so a refused request compiles nothing, and an apply can measure the other teams' rules
without compiling them. Prometheus compiles matchers while it parses, so PromQL is measured with its lexer.

## Traces

A lookup cannot simply stream: its status precedes the spans and depends on all of them, and Tempo's protobuf response
begins with its length. Lookups have a size limit instead, and a separate endpoint streams spans with the status last.

A size limit alone would not do. Tempo's JSON passed through five other forms of the whole trace, so conversion now runs
on 1 MiB chunks. A lookup starts with an 8 MiB budget, and repeats its read in the node's single large slot if that is too
small. That rereads up to 8 MiB, and avoids the deadlock of lookups that each hold part of a shared byte budget.
