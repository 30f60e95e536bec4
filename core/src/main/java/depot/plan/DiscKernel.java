package depot.plan;

import java.util.List;
import java.util.stream.Stream;

/// A radial function K with this property, the *covering lemma*: if closed unit balls cover the
/// closed disc of radius `size` about z, then K(|c − z|) sums to at least 1 over their centres c.
///
/// K is a quadratic B-spline. With m coefficients, x = t(m − ½)/(size + 1), i = ⌊x⌋ and f = x − i,
///
/// ```
/// K(t) = (K[i−1]·(1−f)²/2 + K[i]·(½ + f − f²) + K[i+1]·f²/2) / 100,000
/// ```
///
/// where `K[−1] = K[0]`, and coefficients past the last are 0. This record is only the table: the
/// planner and the verifier each evaluate it with their own code.
public record DiscKernel(double size, List<Integer> coefficients) {
  /// The value of a coefficient of 1.
  public static final double UNIT = 1e-5;

  /// The kernels that certificates use, by size. `CoveringLemmaTest` proves the lemma for them.
  public static final List<DiscKernel> PROVED =
      List.of(
          parse(
              0.5,
              """
              100467 100469 100445 100481 100503 100542 100645 101007 102163 102918 101860
              98987 94300 87800 80570 73769 67136 60321 53171 45802 38770 32425
              27049 22593 18687 15129 11714 8456 5477 2927 822 1084
              """),
          parse(
              0.7,
              """
              100729 100627 100897 101673 102036 101815 99485 95428 90195 84071 77632
              71151 65009 59239 53758 48478 43420 38641 34339 30541 27176 23855
              20531 17186 13907 10828 7987 5406 3233 1717 450 572
              """),
          parse(
              1,
              """
              100883 97658 92802 88412 84005 79632 75140 70463 65615 60512 55283
              50299 45762 41684 37908 34343 30848 27332 23799 20336 17107 14215
              11704 9520 7546 5755 4193 2867 1739 874 225 315
              """),
          parse(
              1.4,
              """
              64919 64616 63995 62921 61247 58831 55827 52455 48904 45207 41376
              37444 33503 29726 26216 22996 20022 17264 14740 12449 10373 8500
              6850 5399 4132 3038 2109 1342 762 350 110 152
              """),
          parse(
              2,
              """
              42864 42527 41840 40806 39454 37859 36054 34087 32000 29819 27435
              24886 22273 19688 17229 14907 12753 10800 9039 7451 6035 4798
              3740 2853 2113 1506 1025 643 368 171 66 90
              """),
          parse(
              3,
              """
              22051 21986 21821 21547 21149 20608 19906 19073 18131 17077 15929
              14683 13351 11960 10523 9088 7689 6384 5204 4144 3219 2431
              1774 1242 828 516 301 162 65 58 58 68
              """));

  public DiscKernel {
    coefficients = List.copyOf(coefficients);
  }

  private static DiscKernel parse(double size, String coefficients) {
    return new DiscKernel(
        size, Stream.of(coefficients.strip().split("\\s+")).map(Integer::valueOf).toList());
  }
}
