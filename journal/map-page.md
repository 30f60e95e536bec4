# The map is one document

**Problem.** Every node must serve the map with no network beyond itself, and `--out` must write it as one file. A build must need
only a JDK and Maven.

**Options, weighed on paper; only the last was built.**
- *Separate assets, and a second, bundled build for the file.* Browsers could cache the libraries, but there would be two pages to test.
- *npm in the build.* Nothing vendored, but `./depot` would need Node.
- *One document, assembled from vendored resources.* A node serves it empty; a file carries its plan.

**Choice: one document.** It costs 2.5 MB of libraries and outlines at every visit, uncompressed, and in the repository. `tools/vendor-web`
refreshes them. Euclidean plans use the same map, scaled into one degree at the equator, under a grid drawn in HTML.

**Density** is a query like any other, in squares that double until they fit a budget. It shows the drops as they are now, not at a plan's
versions, and leaves out partitions that are away.

**Wrong guess.** Framing all but the outer 1.5% of the sites still took in Alaska, and pushed most of the plan to one side.

**What screenshots showed that assertions had not.** After a what-if the answer was scrolled out of sight, above the form. In three
dimensions the sites' circles buried the plot, so there a site's circle is drawn only on a click. Squares of one drop were too pale to see, and a
compared plan's dots could hardly be told from the plan's own.
