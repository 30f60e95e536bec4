package depot.verify;

import depot.plan.Plan;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;

/// One share of a verification, in memory.
public record WrittenShare(byte[] borderDrops, byte[] findings) {
  public static WrittenShare of(Plan plan, long maxDiscBytes, Consumer<Verifier> pass) {
    var verifier = new Verifier(plan, maxDiscBytes);
    var border = new ByteArrayOutputStream();
    var findings = new ByteArrayOutputStream();
    try {
      do {
        pass.accept(verifier);
      } while (verifier.writeBorderDrops(new DataOutputStream(border)));
      verifier.writeShare(new DataOutputStream(findings));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new WrittenShare(border.toByteArray(), findings.toByteArray());
  }

  public static Verifier join(Plan plan, long maxDiscBytes, List<WrittenShare> shares) {
    var joined = new Verifier(plan, maxDiscBytes);
    try {
      for (WrittenShare share : shares) {
        joined.readShare(input(share.findings));
      }
      do {
        for (WrittenShare share : shares) {
          joined.readBorderDrops(input(share.borderDrops));
        }
      } while (joined.beginAnotherPass());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return joined;
  }

  static DataInputStream input(byte[] bytes) {
    return new DataInputStream(new ByteArrayInputStream(bytes));
  }
}
