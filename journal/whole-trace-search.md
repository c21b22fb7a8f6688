# Searching whole traces

A worker finds candidates with one filter, and evaluates the query on their spans in its block and the neighboring ones. The query node then evaluates it on the whole trace.
