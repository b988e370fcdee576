package io.callswitch.protocol;

/** Ends the parsing or validation of a request with a {@link Problem}. It has no stack trace. */
public final class ProblemException extends RuntimeException {
    private final Problem problem;

    public ProblemException(Problem problem) {
        super(problem.detail(), null, false, false);
        this.problem = problem;
    }

    public ProblemException(ErrorCode code, String detail) {
        this(new Problem(code, detail));
    }

    public Problem getProblem() {
        return problem;
    }
}
