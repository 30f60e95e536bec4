/// The composable summaries, read off a segment's tree. A [Net] merges with no growth of error.
package depot.coreset;
